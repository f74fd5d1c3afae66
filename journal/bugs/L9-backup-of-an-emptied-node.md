# L9: `backup` passed a node that had not recovered

**Found by** a reading of the project's own journal, docs and tests (a model).

**How it showed.** It exited 0 with none of the cluster's jobs, as that node's newest backup.

**Cause.** Nothing looked inside the log.

**Fix.** `backup` and `restore` replay the copy (`disk/copies.py`), and refuse one whose last record has no serial.

**Test.** `test_a_copy_that_could_not_be_restored_is_no_backup` and
`test_restore_names_such_a_backup_of_an_earlier_release` in `tests/storage/test_backup.py`, whose made-up log is now a
real one.

**Cost.** Each command replays the log, and reads the catalog once more.
