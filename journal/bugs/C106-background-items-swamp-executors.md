# C106: a thousand background `for_each` jobs stalled the nodes

**Found by** an independent tester of running steps (a model).

**How it showed.** Three nodes grew from 285 to 2,661 MiB, and another tenant's steps ran up to six times.

**Cause.** Every ready item got a branch at once, about 500,000 in all. The collector allowed memory by jobs, so it scanned them all, and executors were given up for their silence.

**Fix.** Tenants share a limit on each executor's branches, with a separate one for background jobs. A job always has one, and widens as its steps commit. The collector counts branches. Counting the leader's window in steps would not have covered jobs that fan out after their first step.

**Tests.** `test_background_items_swamp_executors.py` and `test_branching.py` in `tests/executor`.
