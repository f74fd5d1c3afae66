# B17: a damaged deletion was never mended, and stopped backups

**Found by** the independent tester of the operator's tools (a model).

**How it showed.** `backup` failed on that node even after every job had been read.

**Cause.** Rows are mended as they are read, and the feed reads no deletions.

**Fix.** The catalog holds all of a deletion, so it is read from there, and checked against its checksum. For other rows
`backup` names the job and says what repairs it.

**Test.** `test_a_damaged_deletion_is_read_from_the_catalog` in `tests/storage/test_erasing.py`. The tester's script
requires that a first backup fail, which it no longer does.

**Cost.** None measured.
