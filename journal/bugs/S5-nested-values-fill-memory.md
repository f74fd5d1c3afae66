# S5: nested values took 40 times their counted size

**Found by** the first independent review of the API (a model).

**How it showed.** 23 MiB of `metadata` took nearly 900 MiB.

**Cause.** An executor kept it as Python objects.

**Fix.** It keeps the JSON. Tools, schemas and sampling options must stay parsed, so they count for about what they
take, up to 128 MiB a job.

**Test.** The tests of nested metadata and of parsed schemas in `tests/jobs/test_sizes.py`.

**Cost.** Jobs with large schemas reach their tenant's share sooner.
