# C162: many tenants together passed the limit on branches

**Found by** an independent tester of the core (a model).

**How it showed.** When 1,000 tenants' jobs fanned out together, a node answered nothing for up to 5 s, and reached 891 MiB.

**Cause.** A holder with no branches was never refused, so each got 511.

**Fix.** Past the limit a new holder gets three.

**Tests.** `test_floods_of_wide_jobs.py` and `test_branching.py` in `tests/executor`.
