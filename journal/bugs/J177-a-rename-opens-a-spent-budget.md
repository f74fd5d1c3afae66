# J177: just after a rename, jobs are accepted for a spent budget (open)

**Found by** the independent tester of budgets and sessions (a model), in the fix of [J176](J176-spent-budget-after-a-restart.md).

**How it showed.** With six callers, 17 jobs were accepted in ten renames, where the manual promises `busy`. They wait for money until their time-out, and nothing is overspent.

**Cause.** A submit waits only if its process has no balances at all. Balances go by name, and `budget_refusal` skips a model whose new name is not yet among them.

**Why it is open.** A submit could wait whenever a model that it needs has no balance. That would also hold or refuse funded jobs whenever a machine's settings differ from the ledger's, and we had no time to try those cases. Keeping balances by the model's id would change a message.

**Test.** `test_a_budget_is_still_spent_just_after_its_model_is_renamed`, an expected failure.
