# W195: during an upgrade, a call through a node of 0.6.0 gave its session no deadline

**Found by** an independent tester (a model), in the fix of W141.

**How it showed.** Under an upgraded leader, calls with deadlines of 600 s, none and 9000 s got 600, none and 8999.8.

**Cause.** The home took the deadline only from the call's report, and 0.6.0 sends it only when the call joins.

**Fix.** Each call now gets a serial of its own, which either release sends back, and the home keeps each call's offer under it. We did not take the session's one pending offer, since that may be another call's, which is then refused.
Such a report to a later leader is dropped, as 0.6.0 dropped it, so that the next call searches the jobs.

**Tests.** `tests/gateway/test_session_through_an_old_node.py` and `tests/leader/test_session_book.py`.
