# C56: a page that SQLite had zeroed passed for a lost write

**Found by** the independent tester of the last fixes to storage (a model).

**How it showed.** After a plain upgrade from 0.3.0, a sound node said that its disk had lost a write, and gave 503 for
ended jobs. The fault came with the first fix of L14, and the fix of B49 made it likely by dropping a table.

**Cause.** A page of zeros was given the hash 0. In SQLite's log such a page still ends in its old checksum, so there it
got another.

**Fix.** The test for zeros leaves the checksum out, as the hash does.

**Test.** `test_a_page_that_sqlite_has_zeroed_is_not_taken_for_stale` in `tests/storage/test_lost_writes.py`, which
failed before. `tests/storage/test_catalog_churn.py` looks for other false alarms.

**Cost.** None.
