# T30: a test's batch had a deadline that it could not meet

**Found by** a developer (a model), who ran the executor's tests on crowded cores.

**How it showed.** Both tests of [C142](C142-a-batch-narrowed-other-jobs.md) failed while they set up their batch, with "The job would queue for about 21458 s."

**Cause.** The test was wrong. Its batch is 76,800 s of work, and each job had a deadline of 36,000 s. All 40 were accepted only if they came before the router had timed a stream, which takes half a second. With 0.1 s between them, both tests failed.

**Fix.** The batch's deadline is 360,000 s. Its size is unchanged, and so are the job under test and its time-out of 20 s. Both tests pass with that pause, and fail when a tenant is given only one share again.

**Tests.** `tests/executor/test_wide_job_beside_other_batches.py`.
