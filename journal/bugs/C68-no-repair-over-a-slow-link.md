# C68: a large damaged job was never repaired over a slow link

**Found by** an independent tester of stored state (a model), by reading.

**How it showed.** One node's copy of a job of 400 KB was damaged, and its peers reached it at 1 Mbit/s. All 57 reads of
that job in a minute got 503 there.

**Cause.** Peers get 1 s to answer, and longer while a long message from them is arriving. But only the connections that
they had opened were watched for that, and a reply comes back on the caller's.

**Fix.** The connection of the call is watched.

**Test.** `test_a_large_job_is_repaired_over_a_slow_link` in `tests/contract/disk/test_damaged_jobs.py`. The same steps failed
before the fix.

**Cost.** None that was seen. A repair still ends with the read that began it, so a job that takes longer than a
request may is repaired only when a peer copies it or a change audits it.
