# J120: feedback on large jobs made the leader give up a runner

**Found by** an independent tester of the core (a model).

**How it showed.** Labels for 200 jobs of 1 MB, on links of 100 Mbit/s, started all six of another tenant's running steps again.

**Cause.** Each label sent the job's whole history to an executor at once, and pings queued behind those.

**Fix.** Labels count as unread, as background jobs do, and wait at the leader past 1 MiB. The smallest go first.

**Tests.** `tests/gateway/test_floods_on_links.py` and `tests/leader/test_room_on_links.py`.

**Cost.** Past 64 MiB of waiting jobs, routing does not learn from the largest. Their verdicts are saved.
