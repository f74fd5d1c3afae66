# S112: an old file moved a limited model's servers into a free one

**Found by** the independent tester of the fixes to settings (a model).

**How it showed.** 12 of 24 prompts went to a provider that had a budget of 0.

**Cause.** Limits were compared model by model, and the model that took the servers had never had any.

**Fix.** A reload gives a model no server of another that is paid, `listed_only` or closed to one of its tenants, or of a removed one with the same `model`.

**Tests.** `tests/contract/settings/test_old_file_undoes_a_split.py`.
