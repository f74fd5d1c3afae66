# W102: the feed does not give a deleted job that a restore brings back

**Found by** an independent tester of the latest fixes (a model).

**How it showed.** A job ended, was backed up and was deleted, and a reader then read to the end. After a restore the
job could be read again, but that reader's cursor never gave it.

**Cause.** The cursor passed the job's row as deleted. A restore moves it back only to the fork, which is past that row.

**Fix.** None. A reader that starts again with no cursor gets the job.

**Test.** `test_a_reader_gets_a_deleted_job_that_a_restore_brings_back` in `tests/operations/test_feed_after_a_vouch.py`
is expected to fail.

**Cost.** None.

**Tried.** By reasoning only: neither the cursor nor the restored cluster knows which deletions were lost. So every
reader would have to get every kept job again after a restore, for the sake of jobs that their owner had deleted.

**Ended by** [`keelhaul recover`](../recover.md). Cursors are sealed with the cluster's id, so an old one gets 400 and its reader starts again. The test is now
`test_jobs_and_keys_outlast_it_and_old_cursors_are_refused` in `tests/contract/recover/test_recovering.py`.
