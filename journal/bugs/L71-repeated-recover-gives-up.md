# L71: a repeated `recover` gave up the jobs behind a read error

**Found by** the independent tester of the operator's tools (a model).

**How it showed.** A run was interrupted, and its repeat met passing read errors. It exited 0 and named no gap, and 30 intact jobs answered 404.

**Cause.** Only the first phase looked for read errors. The second closed whatever gaps it found, and the report came from the first.

**Fix.** Both phases run the same code, `recover/salvage.py`, so the check comes just before the gaps are closed. What is then found goes into the note first.

**Tests.** `tests/contract/recover/test_repeated_recover_gives_up.py`, `tests/recover/test_recovery_sweep.py`.
