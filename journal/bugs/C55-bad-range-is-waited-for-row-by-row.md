# C55: a bad range held a change of nodes for 10 s a job

**Found by** the independent tester of the operator's tools and stored state (a model).

**How it showed.** It was only read. In a test, a page of 30 unreadable rows was still refused after the error had
lasted.

**Cause.** A page was refused at its first such row, so the wait for the next began only when that one's had ended.

**Fix.** One read begins the wait for up to 256.

**Test.** `test_the_rows_of_a_bad_range_are_waited_for_together` in `tests/disk/test_disk_keeping.py`, which failed
before.

**Cost.** Each try asks the peers for that many rows.
