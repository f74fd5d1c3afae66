# K42: a lost machine's request may be billed after it has stopped counting (open)

**Found by** a reader of the ledger (a model). It has not been seen on real processes.

**How it would show.** A machine dies with a paid request open, and the provider bills that request over an hour later. The 24 hours from that bill can then hold more than the budget.

**Cause.** The ledger counted such a request for 25 hours from its process's last report. Nothing tells it when the provider really bills.

**What was done.** It now counts for 48 hours, which covers a bill up to a day late. A crash therefore holds its open requests' worst case for a day longer.

**Why it is open.** That narrows the gap, and any term leaves one. With no term, each crash would take money from the budget for good: 32 open requests of 8,192 tokens at 15 a million are about 4 of a budget of 50.

A model that is removed and added again keeps its spending if it has the same name, or the same `model` and servers. With neither, it has the separate budget that the manual describes.

**Tests.** `test_a_lost_machines_request_counts_for_a_day_from_a_late_bill` passes. `test_a_lost_machines_request_counts_from_a_bill_that_is_days_late` is an expected failure.
