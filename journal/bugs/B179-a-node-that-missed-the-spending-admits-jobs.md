# B179: a node that was off while a quota was spent admits jobs as all nodes start

**Found by** the independent tester of budgets and sessions (a model), beside the fix of B177.

**How it showed.** One node was stopped, a tenant spent its quota, and then the other two stopped and all three started. In two runs, 2 and 11 jobs got in. With all three up during the spending, none did.

**Cause**, by reading. That node has saved no count, and judges by an empty copy until its first report is answered.

**Fix.** Quotas are now in [the one ledger](../one-ledger.md). A process admits no job of a tenant with a quota until its documents have once been current, and those hold the refusals.

**Test.** `test_so_it_does_at_a_node_that_was_off_while_it_was_spent` in `tests/settings/test_quotas.py`.
