# S105: one job with items or parallel steps crashed the whole pool

**Found by** an independent tester of the record of requests (a model).

**How it showed.** A job whose input kills an engine took 14 of 16 servers with 4 items, and all 16 with 16.

**Cause.** Each item had its own allowance of four crashes, and all were sent at once.

**What we tried first.** In pools of over four servers, two of a job's parallel steps went first, and the others followed once one with the same shared prompt had text. If a server lost one, it went on alone. That held such a job to five servers, unless they crashed after their first tokens. The routing benchmark showed no cost: `for_each` jobs missed 42.6% against 42.8%, in one run.

**Why we took it out.** An independent tester (a model) showed that sound jobs then timed out:

- With 11 s to a first token, 8 items missed a time-out of 20 s on an idle pool, where 0.6.0 took 11 s ([C141](C141-parallel-steps-went-two-at-a-time.md)).
- A job hung if both of its first steps were lost ([C140](C140-two-lost-steps-hung-a-job.md)).

Doubling the number that go ahead would still make items wait for a first token, which a server that does not stream gives only at the end.

**Fix.** [The job is one suspect, and its steps keep to few servers](../one-job-one-suspect.md).

**Still open.** A job that fills the free slots of more than five servers at once can crash all of those. In a busy pool that takes few items.

**Tests.** `tests/executor/test_items_crash_the_pool.py` and `tests/routing/attempts/test_wide_job_crashes_servers.py`, whose widest job is expected to fail.
