# C66: `--abandon-missing-jobs` began a copy that could not fit

**Found by** the independent tester of the last fixes to storage (a model), by reading.

**How it showed.** In a test in one process, a lone node copied its old archive with no look at the room. On a disk over
half full that takes the last byte, after which nothing can be put back, as in C51.

**Cause.** The flag made the copy final, and a final copy was never measured. Nor was that of a vouch beside lasting damage.

**Fix.** If the old archive is larger than the partition's share of the room, its readable rows are first added up, one
partition at a time. If they cannot fit, nothing is written and the node waits for room. If the archive reads again, the
node says to start without the flag, which puts it back whole.

**Test.** `test_abandoning_jobs_begins_no_copy_that_cannot_fit` in `tests/disk/test_salvage.py`, which failed without the fix.

**Cost.** Such an archive is read twice.
