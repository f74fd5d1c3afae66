# B56: a node that was far away could not be added

**Found by** a tester of the operator's tools (a model), by reading, and left as a lead.

**How it showed.** With a new node 0.5 s away each way, `reconfigure` gave up, and said that the node had to run on an empty folder, which it did.

**Cause.** The leader gave its handshake 2 s, and that takes several round trips.

**Fix.** It gets 4 s, which is what a request's limit leaves.

**Test.** `test_a_node_that_is_far_away_can_be_added` in `tests/membership/test_what_done_means.py`, which failed without the fix.

**Cost.** While a new node is not running, each of the command's questions takes 4 s.

**Limit.** A round trip much over 1 s is still too long.
