# C114: `recover` reported success after a failed sync

**Found by** the independent tester of power losses (a model).

**How it showed.** It exited 0, and the node then waited for the operator.

**Cause.** An append hides a failure to clear the log's `damaged` mark, since a node's next append tries again. `recover` appends once.

**Fix.** It syncs the folder and reads the mark back, and fails if that is still set.

**Tests.** `tests/contract/recover/test_recover_failed_sync.py`, `tests/recover/test_recovery_sweep.py`.
