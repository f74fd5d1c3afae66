# C160: items multiplied large inputs past the limits

**Found by** an independent tester of the core (a model).

**How it showed.** Thirty jobs of 7 MB, each with two `for_each` steps, took a node to 4.5 GiB.

**Cause.** Each request has its own encoded body, and the limit on those was for each job.

**Fix.** Tenants share a limit on the bytes of their further branches' prompts. It counts the prompt and not the job, or a job with many outputs and short prompts would have lost its width.

**Tests.** `test_floods_of_wide_jobs.py` and `test_branching.py` in `tests/executor`.

**Cost.** A tenant's further branches on an executor have 256 MiB of prompts in all, and not that much for each job.
