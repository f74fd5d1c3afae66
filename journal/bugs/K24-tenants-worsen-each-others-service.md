# K24: one tenant can worsen another's service (open)

**Found by** a reader of the manual's caveats (a model). A tester (a model) had seen the slow schemas.

| how it shows | cause | expected failure |
| --- | --- | --- |
| On a real node, one tenant got ten paid answers. Another's first job then got `busy` for the budget. | A budget had no shares. This part is [fixed](../sharing-a-budget.md), and its test passes. | `tests/contract/money/test_one_tenant_spends_the_budget.py` |
| With real checkers, a trivial check ended after 17 of 20 other tenants' slow ones. | Turns at the eight processes go by arrival. Only a long output or schema marks a check as long. | `test_many_tenants_short_but_slow_checks_do_not_hold_up_a_trivial_one` |
| On a virtual clock, one of two like tenants said that only the middle model of three was right. The other's share of it fell from 46 to 56%, to 6 to 14%, over three seeds. | Only the sum of a tenant's bids is limited ([S72](../labels-and-bids.md)). | `test_labels_that_praise_one_model_do_not_take_it_from_another_tenant` |

In the last case the other tenant got 85% of the largest model in return, so the test shows crowding, and not worse answers. Praising only the largest model won none of it.

**Why it is open.** No fix was tried. The manual states the first and the last as limits, so their tests ask for more than it promises.
