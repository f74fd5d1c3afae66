# J97: a batch whose model was removed did not fail after five minutes

**Found by** an independent tester of the record of requests (a model).

**How it showed.** All 300 background jobs were still `accepted` after 400 s. So were two normal jobs after a restart.

**Cause.** The wait's start was only in one router's memory, and stuck background jobs are handed out again every few seconds.

**Fix.** It goes into the step's memo, which is committed, and is cleared when the step has a model again. The memo is opaque to replicas, and a router of 0.6.0 passes over the new field.

**Tests.** `tests/executor/test_wait_for_a_removed_model.py` and `tests/leader/test_long_waits.py`.
