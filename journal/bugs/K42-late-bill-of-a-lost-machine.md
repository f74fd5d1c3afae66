# K42: a lost machine's request may be billed after it has stopped counting (open)

**Found by** a reader of the ledger (a model). It has not been seen on real processes.

**How it would show.** A machine dies with a paid request open, and the provider bills that request over an hour later. The 24 hours from that bill can then hold more than the budget.

**Cause.** The ledger counts such a request for 25 hours from its process's last report. Nothing tells it when the provider really bills.

**Why it is open.** Any longer term has the same gap. With no term, each crash would take its open requests' worst case from the budget for good. No code was tried.

A model that is removed and added again keeps its spending if it has the same name, or the same `model` and servers. With neither, it has the separate budget that the manual describes.

**Test.** `test_a_lost_machines_request_counts_for_a_day_from_a_late_bill` is an expected failure.
