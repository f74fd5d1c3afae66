# S102: one tenant's open jobs passed its share and shut others out

**Found by** an independent tester of the admitted limits (a model).

**How it showed.** One tenant held 91% of a partition's memory for jobs, and another then got only 18 open jobs in.

**Cause.** A tenant's leading jobs could grow to 80% of 120% of the limit, while others' new open jobs had to fit in 75% of it.

**Fix.** For one tenant, the thresholds for appends are scaled so that the leading jobs stop at 80%. What the largest tenant holds beyond its share of the 75% no longer counts against others' new open jobs. The thresholds for all tenants together are unchanged.

**Tests.** `tests/gateway/test_open_jobs_pass_the_share.py` and `tests/admission/test_controller.py`.

**Cost.** A lone tenant's appends begin to take turns at 67% of the limit, where they did at 80%. Its first 32 MiB of jobs may still pass its share, or none might ever finish.
