# B98: a paid model with a new `name` and a new `model` started its day's budget again

**Found by** the independent tester (a model), before any release had budgets.

**How it showed.** One `apply` changed both fields, and kept the servers. The mock provider then billed 5,800 in all, against a budget of 3,000.

**Cause.** Spending is counted by a model's id, or failing that by its name. A change of both fields counts as one model's removal and another's arrival, so it kept neither.

**Fix.** A change in which one paid model goes and another comes under a new name is refused, by `apply` and by a reload. The message gives two ways to make it in two changes: one keeps the spending,
and one asks for a separate budget. Only the operator knows which is meant.

Reading the ledger showed a second way. A change of `model` alone can give a new id, if another entry has had that `model`. The spending was then found by name, until a later rename lost it.
Accounts that are found by name are now renamed with their model.

| not chosen | why not |
| --- | --- |
| Keep the id if the servers are the same | One address serves all of a provider's models, so an accepted step could run on a model that it had ruled out. |
| Give the new id the removed model's spending | It needs an account apart from the id in what is stored, and a guess at the pairs when several models change. |
| Count a removed model's spending toward the next one at its address | It misses a model whose address changes too, or whose servers are discovered. |

**Tests.** `test_no_paid_model_takes_the_place_of_another_in_one_change`, `test_spending_under_an_earlier_id_follows_a_later_rename` and, on a real node,
`test_no_change_of_a_models_name_and_id_starts_its_budget_again`. Each failed before the fix. The first replaces an expected failure that asked for the same id.
