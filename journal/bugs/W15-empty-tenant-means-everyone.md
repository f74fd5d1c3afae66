# W15: an empty `?tenant=` meant every tenant

**Found by** the first independent review of the API (a model).

**How it showed.** It exported all jobs, or erased those of `default`.

**Cause.** An empty name was taken for none.

**Fix.** An empty tenant or workflow in a query is a 400.

**Test.** `test_an_empty_or_unknown_parameter_is_refused` in `tests/api/test_job_endpoints.py`.

**Cost.** A program that sends empty filters must leave them out.
