# C121: the feed stopped at labelled jobs in a distant bucket

**Found by** the independent tester of the bucket (a model).

**How it showed.** With the bucket 150 ms away, every try for a page of 1,000 got 503.

**Cause.** Each verdict took a read, and one that was late failed the whole page.

**Fix.** After 1 s the page ends before the first verdict that has not been read. It always has its first job.

**Tests.** `tests/contract/bucket/test_feed_of_labelled_jobs.py`.
