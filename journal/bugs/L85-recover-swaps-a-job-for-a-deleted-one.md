# L85: `recover` dropped a job, and revived its key's deleted one

**Found by** the independent tester of backups, recoveries and upgrades (a model).

**How it showed.** A follower had just caught up on a job's end, its deletion and the key's next job. After `recover` the first answered 200 and the second 404.

**Cause.** All three were in the log's tail. The end was skipped, as the archive had it, so the key was still live and the new acceptance was ignored.

**Fix.** An end that the archive confirms is applied at its own place.

**Tests.** `tests/contract/recover/test_recover_swaps_a_job_for_a_deleted_one.py`, `tests/recover/test_first_entry.py`.
