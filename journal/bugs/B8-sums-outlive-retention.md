# B8: the catalog kept sums for 11 hours whatever the retention

**Found by** a reading of the project's own journal, docs and tests (a model).

**How it showed.** Only read. They hold the names of tenants and workflows.

**Cause.** A block of sums went once all of it had expired.

**Fix.** It goes once its start has, since no report uses it from then on.

**Test.** `test_no_sums_are_kept_that_count_an_expired_job` in `tests/storage/test_sums_and_tags.py`.

**Cost.** None.

**Other leads.** `{{a-b}}` became W78. The 500 in `test_released_format` did not show in three more runs.
