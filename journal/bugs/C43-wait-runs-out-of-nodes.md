# C43: a runner's wait got 503 at the end of a rolling restart

**Found by** the tester who checked the promises on the first fixes (a model), by reading.

**How it showed.** In one process, a wait that three nodes broke off in turn got `unavailable`, though the first
was back.

**Cause.** A request asked each node at most once, however long it lasted.

**Fix.** After a node has held a wait for a second, the others may be asked again.

**Test.** `test_a_wait_outlasts_the_restart_of_every_node` in `tests/gateway/test_relay.py`, which failed before
the fix.

**Cost.** None.
