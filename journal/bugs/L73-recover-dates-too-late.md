# L73: jobs from before the printed time were lost

**Found by** the independent tester of the operator's tools (a model).

**How it showed.** After a backup of two partitions that took 8 s, 30 of 60 jobs from before the printed time answered 404, and 26 deleted ones were back.

**Cause.** `backup`, `restore` and `recover` printed the latest partition's time. That also counted archived rows past the end of a damaged log.

**Fix.** They print the earliest, by the logs alone. `recover` adds each partition's time and names damaged logs. It gives no overall time if a partition has lost its log. A sound log with no job has no wall time, so it is named and left out. A quiet partition makes the time earlier than it need be.

**Tests.** `tests/contract/recover/test_recover_dates_too_late.py`, `tests/recover/test_made_folders.py`.

A second tester showed that a leader which wakes from a pause adds entries with the present time. So only committed entries now date a log (`tests/contract/recover/test_woken_leader_dates_too_late.py`).
