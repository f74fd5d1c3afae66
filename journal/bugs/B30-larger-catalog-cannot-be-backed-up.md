# B30: a stopped node with over 12,000 jobs could not be backed up

**Found by** the independent tester of 0.5.0's fixes to storage (a model).

**How it showed.** `backup` called a sound catalog damaged, in 0.3.0 and 0.4.0 too.

**Cause.** `cksumvfs` makes checksums only once it has seen the first page. A copy larger than SQLite's cache writes
other pages first, and those that came from the source's log had stale checksums.

**Fix.** The copy's first page is written beforehand. `backup` and `restore` also have SQLite read every page of the
copy.

**Test.** `test_a_catalog_that_is_larger_than_sqlites_cache_is_copied_whole` in `tests/storage/test_backup.py`.

**Cost.** One more pass over the catalog.
