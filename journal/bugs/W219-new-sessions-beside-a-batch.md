# W219: before `finalize`, new sessions got 503 beside a background batch

**Found by** an independent tester (a model), in the fix of [W141](W141-sessions-wrong-deadlines.md).

**How it showed.** After an upgrade from 0.6.0, with 50,000 background jobs waiting, 147 of 1,500 new sessions at 100 a second got 503. The median was 1.9 s.

**Cause.** For a while after a change of leader each new session looks for its jobs, and each such list walked every live job. W141's cost had been measured with no backlog.

**Fix.** The ledger indexes its live jobs by session tag. In one run of the tester's case all 1,500 were accepted, with a median of 41 ms.
We did not ration the searches again, since a skipped one can give a wrong deadline.

**Test.** `tests/gateway/test_listing_jobs.py` counts the live jobs that a session's list looks at.
