# W218: while the bucket was down, a session's call after a long gap got 503

**Found by** an independent tester (a model), in the fix of [W210](W210-deleted-call-seems-idle.md).

**How it showed.** An earlier job of a session was only in the bucket, and its last call had come over 5 minutes ago. With the bucket down, 6 of 6 calls got 503, even in a session that had a live job.

**Cause.** To tell whether the session was idle, the call listed all its jobs and read the row of each.

**Fix.** Only a job that runs, or ended in the last 5 minutes, matters. The list leaves out the others, by the same bound that leaves out expired jobs, and a row is not fetched from an upload that is older than that. A session that one of its unread calls keeps alive needs no list.
We did not treat a failed read as idleness, which would give a wrong deadline.

**Limits.** An upload's age is that of its newest job. With a `local_s` under 5 minutes, such a call can still get 503 until the last upload is 5 minutes old. A node that is still copying its archive reads the row wherever it is.

**Tests.** `test_session_in_a_bucket_outage.py`, `test_listing_jobs.py` and `test_session_calls.py` in `tests/gateway`.
