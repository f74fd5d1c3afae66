# B5: unknown query parameters were ignored

**Found by** the independent tester of the clients (a model).

**How it showed.** An operator's `POST /v1/jobs?tenant=school` made a job of `default`, and `?wiat=5` got 200.

**Cause.** Only some endpoints checked their query.

**Fix.** All of a tenant's do, as the docs said. Those that take no query still allow `api-version`, which
clients for Azure add.

**Test.** `test_an_empty_or_unknown_parameter_is_refused` in `tests/api/test_job_endpoints.py`.

**Cost.** None.
