# S5: appends to background jobs escaped their tenant's share

**Found by** the first independent review of execution (a model).

**How it showed.** One tenant filled the partition, and all others were refused for a day.

**Cause.** Only a background job's first request was counted.

**Fix.** All its records are.

**Test.** `test_a_background_jobs_appends_and_outputs_count_toward_its_tenant` in `tests/jobs/test_sizes.py`.

**Cost.** None measured.
