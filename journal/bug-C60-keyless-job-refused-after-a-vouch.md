# C60: a keyless job was refused just after a vouch

**Found by** the project's own test, in a full run.

**How it showed.** `test_only_what_may_be_among_the_missing_jobs_is_refused` failed now and then, since a
ready node did not accept its first job.

**Cause.** By reading, and by the logs' order: for a moment the node thought that a peer had the ended jobs
that it lacked, and began to ask about the job's key. It then learned that none had, and refused. A keyless
job needs no such answer.

**Fix.** If the node learns that during the search, it looks again as it would have a moment later.

**Test.** That test in `tests/consensus/test_restored_clusters.py`. Before the fix it failed in 1 of 8 runs
side by side.

**Cost.** None.
