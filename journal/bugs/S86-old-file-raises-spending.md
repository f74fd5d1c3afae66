# S86: an old file made a paid model free, or raised its budget

**Found by** the independent tester of settings, keys and money (a model).

**How it showed.** With a budget of 3, the provider billed 15 in one case and 12 in the other.

**Cause.** The guard knew only present models, and looked for former amounts under one id.

**Fix.** No reload brings back a model, raises a budget or lowers a price. See [the design](../only-apply-loosens.md).

**Tests.** `tests/contract/settings/test_old_file_frees_a_paid_model.py` and `tests/contract/settings/test_old_file_raises_a_budget.py`.
