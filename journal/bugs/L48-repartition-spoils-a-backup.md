# L48: `repartition` of a backup's folder spoiled that backup

**Found by** the independent tester of the operator's tools and stored state (a model).

**How it showed.** The command exited 0, and `restore` then refused the backup.

**Cause.** A backup looks like a node's folder, but its files are listed with their checksums.

**Fix.** A folder that has the file `backup` is refused, with the advice to restore it first.

**Test.** `test_a_backup_is_not_split_and_can_still_be_restored` in `tests/operations/test_repartition.py`, which failed without the fix.

**Cost.** None.
