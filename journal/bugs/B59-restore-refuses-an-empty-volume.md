# B59: `restore` refused an empty volume that shows `.snapshot` or `.zfs`

**Found by** the independent tester of the operator's tools (a model).

**How it showed.** It said that the folder was not empty, though a node took the same folder for empty.

**Cause.** The two had a list each of what file systems put there.

**Fix.** They share one.

**Test.** `test_an_empty_volume_can_be_restored_to` in `tests/storage/test_backup.py`, and the tester's script.

**Cost.** None.
