# L84: a recovery brought back a shorter retention

**Found by** the independent tester of the operator's tools (a model).

**How it showed.** `retention_s` had been raised since the backup. The recovered node erased 20 of 40 jobs by the old value, before `apply` could run.

**Cause.** A recovery took only the keys from the node's file.

**Fix.** It takes the longer of the file's and the log's `retention_s`. That file may have missed the raise too, so nothing expires until the first `apply`. An alert says so, since the disks would otherwise fill unnoticed.

**Tests.** `tests/contract/recover/test_recover_keeps_retention.py`, and `test_a_recovery_takes_the_files_longer_retention`.
