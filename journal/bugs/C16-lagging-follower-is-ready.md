# C16: a follower was ready while it refused every read

**Found by** the independent tester of replication (a model).

**How it showed.** `/readyz` gave 200 at 82 of 82 polls.

**Cause.** Readiness compared terms, and never the age of the last read index.

**Fix.** A node is not ready once that is 5 s old.

**Test.** `test_a_follower_that_is_far_behind_is_not_ready` in `tests/contract/consensus/test_slow_machines.py`.

**Cost.** None.
