# S58: jobs with long integers stalled every node

**Found by** the independent tester of clients and connectors (a model).

**How it showed.** Eight jobs whose tool schema held 2,000 integers of 4,000 digits held another tenant up for 22 s.

**Cause.** Converting an integer to or from text takes quadratic time, and a job's tools are encoded several times.

**Fix.** A body with a number of over 400 digits is a 422. The check comes before decoding. Stored jobs are read as
before.

**Test.** `test_a_number_has_at_most_400_digits` in `tests/api/test_job_endpoints.py` failed before the fix.

**Cost.** Such numbers were accepted, and each body is scanned once more.
