# S74: a step ran at a provider that was added later

**Found by** the independent tester of settings, keys and money (a model).

**How it showed.** A step for `on-premises` ran on `hosted`, which had been added with the same `model` after the first was removed.

**Cause.** Two entries with no server in common counted as a rename, or as an upgrade.

**Fix.** A rename or an upgrade keeps the id only if it adds no server. See [the design](../model-identity.md).

**Tests.** `tests/contract/settings/test_step_runs_on_a_model_added_later.py`, and `test_a_model_that_differs_in_two_marks_is_another`.
