# J102: a strict schema that cannot be checked gets no 422

**Found by** the independent tester of the fixes to answers (a model).

**How it showed.** With a reference that leads nowhere, the job is accepted, run, and fails as `unusable_output`.

**Cause.** A schema is first read when an output is checked, in a process with limits.

**Fix.** None yet. Reading a tenant's schema at the API needs those limits too. No wrong output is committed.

**Test.** `tests/backends/test_unchecked_schemas.py`, an expected failure.

**Cost.** The attempts are spent, and paid for.
