# C58: a rehearsed restore misled a node that started with a changed file

**Found by** the tester of the fixes to consensus and histories (a model).

**How it showed.** An idle cluster ran beside restored copies of two of its nodes, with the same secret. The third restarted with a file that listed
one more node. Live nodes then called each other apart, and submits got 503 after the copies had gone.

**Cause.** The fix of C53 left out the questions that a node asks before it opens its disk. There it took and saved any caller's later epoch.

**Fix.** It takes one only from a peer that it has dialled, unless it is a sole voter. What it does not take is judged again once its log is open.

**Test.** `test_a_starting_node_takes_a_later_epoch_only_from_a_peer_that_it_dialled` in `tests/membership/test_two_restores.py`, which failed without the fix.

**Cost.** None.
