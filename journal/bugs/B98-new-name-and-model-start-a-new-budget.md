# B98: a paid model with a new `name` and a new `model` starts its day's budget again

**Open. Found by** the independent tester (a model).

**How it showed.** One `apply` changed both fields, and kept the servers. The mock provider then billed 5,800 in all, against a budget of 3,000.

**Cause.** Spending is counted by a model's id. A change of both fields counts as one model's removal and another's arrival, so it gives a new id.

**Options.** None was built.

- Keep the id if the servers are the same. Many models share a provider's address, so an accepted step could run on a model that it had ruled out.
- Refuse such an `apply`. That also refuses an operator who means to replace one hosted model with another.
- Give the new id the removed model's spending. This is the right one, but it needs an account apart from the id, in the stored settings and the ledger.

**Test.** `test_a_paid_model_keeps_its_spending_when_its_name_and_model_change_at_once` is expected to fail. It compares ids, and with the last option would compare accounts.
