# L107: `recover` took a half-copied backup for whole

**Found by** the independent tester of the fixes to recovery (a model).

**How it showed.** A `--from` backup lacked its last partition. The command exited 0, and 15 of 30 jobs answered 404.

**Cause.** Only `restore` compared a backup with its list of files.

**Fix.** One that lacks files or bytes is refused without `--force`. Checksums are not compared, since a damaged backup must still give what it can.

**Test.** `tests/contract/recover/test_cut_backup_passes.py`.
