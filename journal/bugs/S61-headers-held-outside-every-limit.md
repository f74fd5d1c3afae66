# S61: waits held their headers outside every limit

**Found by** the independent tester of clients and connectors (a model).

**How it showed.** A thousand waits with 120 headers of 8,000 bytes grew a node by 1.9 GB.

**Cause.** Only each line had a limit.

**Fix.** Headers of over 32 KiB in all are a 400, which closes the connection.

**Test.** `test_the_headers_have_a_limit_in_all` in `tests/api/test_job_endpoints.py` failed before the fix.

**Cost.** Such requests were served. Headers that never end are still bounded only by 128 lines for each connection.
