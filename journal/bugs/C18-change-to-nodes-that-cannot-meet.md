# C18: `reconfigure` kept nodes that could not reach each other

**Found by** the independent tester of late messages (a model).

**How it showed.** The old nodes exited, and the two that were left had no majority.

**Cause.** Every gate asked only whom the leader reached.

**Fix.** Each stage waits until one new voter reaches a majority of them, by its own heartbeat.

**Test.** `test_a_change_to_nodes_that_cannot_meet_changes_nothing` in `tests/contract/consensus/test_slow_machines.py`, and
one in `tests/consensus/test_changing_membership.py`.

**Cost.** None measured.

**What remains.** A link that fails after the joint stage has begun holds the change open until it is mended.
