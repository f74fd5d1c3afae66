# C125: a busy node answers 503 for jobs in a sound bucket (open)

**Found by** an independent tester (a model), from what [B99](B99-busy-node-blames-the-bucket.md) had left.

**How it shows.** One node shares a core with six busy programs, while 24 callers list older jobs and 16 read one. One run had 33 answers and 210 refusals.

**Cause.** Of those, 201 never got a turn in `CpuQueue`. The rest were lists that ran out of time.

**Partial fix.** After [the changes to that queue](../one-worker-nodes.md#the-real-causes), one run had 412 answers and 36 refusals. All of those were lists that ran out of their 6 s. Nothing was tried for them.

**Test.** `tests/bucket/test_busy_node_refuses_old_jobs.py`, as an expected failure.
