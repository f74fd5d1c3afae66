# B151: the only tenant spent the whole budget, and left none for the operator's jobs

**Found by** an independent tester of the fixes to budgets and settings (a model).

**How it showed.** Jobs sent with an operator's key got `busy`.

**Cause.** They run as `default`, which was not counted among a budget's users.

**Fix.** An operator's key counts as `default`'s. So a lone tenant stops at about 90%, unless `default` has a list of models without the paid one.

**Tests.** `tests/contract/money/test_operators_jobs_get_no_share.py`.
