# S111: a rollback raised a budget

**Found by** the independent tester of the fixes to settings (a model), before any release had it.

**How it showed.** One node went back to 0.6.0 with its old file, and 8 paid requests were sent on a budget of 0.

**Cause.** The fix of S86 stopped writing the former amounts that 0.6.0's guard reads.

**Fix.** They are written until `finalize`. The runbook no longer says to put the old file back.

**Tests.** `tests/settings/test_roll_back_raises_a_budget.py`.
