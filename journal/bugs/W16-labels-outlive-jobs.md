# W16: reports counted the labels of deleted jobs without the jobs

**Found by** the first independent review of storage (a model).

**How it showed.** After a repartition, ten of two jobs were labelled.

**Cause.** A verdict has a row of its own, which a deletion left.

**Fix.** The leader deletes it with its job.

**Test.** `test_a_rebuilt_archive_counts_deleted_jobs_with_their_labels` in `tests/contract/jobs/test_reports_and_verdicts.py`.

**Cost.** One more look-up for each deletion.

**A node that was backfilling** still kept the label of a job that was deleted before it had been copied. A verdict
that is erased without its job now leaves the sums. The test of that in `tests/storage/test_sums_and_tags.py` was an
expected failure before. Taking every deleted job out of the sums would be simpler, but would change users' reports.

**What failed.** The first version could not commit a deletion whose earlier row had expired and lost its file. The
model test in `tests/storage/test_archive.py` showed that.

**Verdicts that 0.4.0 left behind** are dropped by the upgrade, which finds them beside their jobs' deletions
(`test_an_upgrade_drops_the_verdicts_that_format_2_left_of_deleted_jobs`). It misses a deletion from the last second
before 0.4.0 stopped, which is only in the log; that job's label then counts as a deleted job may.
