# J47: a rehearsed restore ran the live cluster's jobs

**Found by** a tester of the fixes to histories (a model), by reading, and left as a lead.

**How it showed.** Backups of both followers ran elsewhere with the live secret. Once they had no leader of their own, live jobs' steps were requested with the rehearsal's settings.

**Cause.** A copy's executors call the node that its file leaves out, and follow any invitation. Only runners kept to one history.

**Fix.** A node's executors ignore the nodes whose epoch differs from their own node's.

**Test.** `test_one_that_has_no_leader_runs_no_live_job` in `tests/membership/test_rehearsals.py`, which failed without the fix.

**Cost.** After a vouch, an executor may redial its leader once.

**What remains.** Until the copies have begun their epoch, they look like the nodes that were backed up. Another secret keeps them out.
That lasts up to 0.1 s after they are ready. The test failed once without a wait for that. This cause was inferred from its log's
times, and not reproduced. That form is kept as an expected failure, which passes in most runs. With one copy killed before either was ready, no live job ran there in three runs.
