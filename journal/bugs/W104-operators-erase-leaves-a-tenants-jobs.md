# W104: an operator's erase of a tag said that it was done, and left a tenant's jobs

**Found by** an independent tester (a model).

**How it showed.** An operator's key listed three jobs under a tag. Its erase of that tag answered `done` with 0 jobs.

**Cause.** With no `tenant`, a list covers every tenant, while a tag call covers only `default`.

**Fix.** Where any key has a tenant, an operator's tag call must name one, and otherwise gets 400. Acting on all tenants
was the other option. It would let one forgotten parameter erase the jobs of everyone who uses a common tag, such as `user-17`.

**Test.** `test_a_tag_lists_cancels_and_erases_only_its_tenants_jobs` in `tests/api/test_results_and_tags.py`.
