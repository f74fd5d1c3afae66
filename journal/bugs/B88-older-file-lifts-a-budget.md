# B88: one node's older file lifted the cluster's budget

**Found by** the independent tester (a model), before any release had budgets.

**How it showed.** A node reloaded a file in which the model had no `cost`. A server then billed 35 requests on a budget for 10, and `spent` showed 0.

**Cause.** A reload commits every entry that changed in its file, and nothing marked this change as one that cannot be undone.

**Fix.** A reload keeps the cost and budget of a paid model with the same name or a common server, and warns. Only `apply` removes them.
A reload can still change either figure, as it can any setting.

**Test.** `test_only_apply_makes_a_paid_model_free` failed before the fix.
