# L70: `recover` gave up a whole log for a passing read error

**Found by** the independent tester of the operator's tools (a model).

**How it showed.** With read errors in the last disk's log, it exited 0 with no `--force`, and 20 intact unfinished jobs answered 404.

**Cause.** An unreadable log counted as a reason to wait only if an archive was unreadable too.

**Fix.** Any read error in a log, also one that has passed, is refused without `--force`. See [the decision](../recover-and-read-errors.md).

**Tests.** `tests/contract/recover/test_recover_gives_up_a_log.py`, `tests/recover/test_recovery_sweep.py`.
