# S87: a recovered cluster spent a second budget

**Found by** the independent tester of the operator's tools (a model).

**How it showed.** With a budget of 0.2, the bill was 0.393, though `recover` had said that paid models were suspended.

**Cause.** Only settings that were taken over were suspended, and this log had none.

**Fix.** The first settings of a cluster that has a former id begin suspended.

**Tests.** `tests/contract/recover/test_recover_keeps_spending.py`.
