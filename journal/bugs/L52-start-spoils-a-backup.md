# L52: a start on a backup's folder spoiled that backup

**Found by** the independent tester of the operator's tools (a model).

**How it showed.** `keelhaul node --data BACKUP` wrote there while it waited for a vouch, and `restore` then refused the backup.

**Cause.** A start did not look for the file `backup`.

**Fix.** It refuses such a folder, unless a node has already run there. So a node that lives in a former backup still restarts.

**Test.** `test_no_node_starts_on_a_backup_unless_one_has_run_there` in `tests/storage/test_backup.py`, and the tester's script.

**Cost.** A backup that was copied by hand needs that file removed, as the manual says.
