# L16: a backup that overlapped `reconfigure` could not be restored

**Found by** the independent tester of the operator's tools (a model).

**How it showed.** Both backups exited 0, and after the restore no node became ready.

**Cause.** The stage was looked at once, before the partitions were copied one by one.

**Fix.** Every log of the copy must have the stable membership of its `identity`. `restore` refuses an earlier release's
backup whose partitions are further apart than a change allows.

**Test.** `test_a_change_that_begins_during_a_backup_is_noticed`, and the two tests of unfit copies, in
`tests/storage/test_backup.py`.

**Cost.** Such a backup fails only after it has been copied.

**Beside it.** Two leads of the same tester: SIGTERM left a partial folder, and a backup of an older folder was written
in the newer format, so it was no way back. Both are fixed and tested.
