# S72: one tenant's labels outbid the others for the strong model

**Found by** the developer of the labels' filter (a model).

**How it showed.** Of two like tenants, one said that the weak model was nearly always wrong. It then took 83 to 86% of the strong model.

**Cause.** Labels changed only their own tenant's beliefs, but those beliefs set what it paid for a slot. They also set how sound its jobs seemed, which orders the queue in an overload.

**Fix.** A tenant's stakes are [scaled](../labels-and-bids.md) so that its claims add up to what they would be with no labels. That tenant now takes half. The queue goes by soundness without labels.

**Tests.** `test_labels_neither_win_nor_lose_their_tenant_the_strong_model` and `test_hopeful_labels_do_not_move_a_tenant_up_an_overloaded_queue`, in `tests/routing/quality_signals/test_tenants_apart.py`.
