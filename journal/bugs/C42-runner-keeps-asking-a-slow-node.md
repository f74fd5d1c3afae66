# C42: a runner kept asking a node whose links were slow

**Found by** the independent tester of the core (a model).

**How it showed.** With one follower's links 5 s late, every third submit at a runner got 504.

**Cause.** Nodes were ranked only by their open requests and by refusals in the last second, so a lone caller went
round them all.

**Fix.** A runner asks each node for its health every 2 s. One that is not ready, or answers 0.5 s after the first
that is, is asked last. Shunning a node for longer after a slow request would still fail a request each time that
ended.

**Test.** `test_no_request_is_spent_on_finding_a_node_slow_or_unready` in `tests/gateway/test_relay.py`. The
tester's script on real processes now gave 30 of 30 a 202 at once.

**Cost.** One small call every 2 s from each of a runner's workers to each node, for each partition. Requests in
the first 3 s of a slowdown may still meet it.
