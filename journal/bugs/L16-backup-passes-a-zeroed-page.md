# L16: `backup` passed a catalog with a zeroed page

**Found by** the independent tester of stored state (a model).

**How it showed.** The restored node could not list jobs, and soon refused new ones.

**Cause.** Zeros have a valid checksum, and only one table was read back.

**Fix.** The copy is checked against the source's total of page hashes (see L14), or by `PRAGMA integrity_check` in
earlier formats.

**Test.** The two tests of unfit copies in `tests/storage/test_backup.py`, and `test_a_backup_finds_any_such_page` in
`tests/storage/test_lost_writes.py`.

**Cost.** See L14.
