# J96: refusals of open jobs were repeated for closed ones that had room

**Found by** an independent tester of the record of requests (a model).

**How it showed.** While a tenant's open jobs were being refused, so were 37 of its 40 small closed jobs.

**Cause.** A process repeats its leader's refusals for like jobs, and did not tell these apart.

**Fix.** Jobs are unlike if only one is open, or if only one has a loop or items from an output.

**Tests.** `tests/contract/admission/test_open_jobs_get_closed_ones_refused.py`.
