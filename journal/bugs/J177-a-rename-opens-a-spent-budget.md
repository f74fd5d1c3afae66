# J177: just after a rename, jobs are accepted for a spent budget

**Found by** the independent tester of budgets and sessions (a model), in the fix of [J176](J176-spent-budget-after-a-restart.md).

**How it showed.** With six callers, 17 jobs were accepted in ten renames, where the manual promises `busy`. They wait for money until their time-out, and nothing is overspent.

**Cause.** A submit waits only if its process has no balances at all. Balances go by name, and `budget_refusal` skips a model whose new name is not yet among them.

**Fix.** Receipts now give balances by the model's id, and a process names them by its own settings.

**Test.** `test_a_budget_is_still_spent_just_after_its_model_is_renamed`.
