# B46: a node that had logged its removal went on to advise `--vouch`

**Found by** the last checker of the record of every promise (a model).

**How it showed.** A node that came back after its removal logged "restart with --vouch" while it stopped.

**Cause.** Its recovery can never end, and what it lacked was worded as for any other node.

**Fix.** A recovering node that knows of its removal says that instead.

**Test.** `test_a_node_that_learns_of_its_removal_while_it_recovers_asks_for_no_vouch` in `tests/gateway/test_readiness.py`, which failed without the fix.

**Cost.** None.
