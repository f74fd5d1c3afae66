# C35: one larger disk let outputs fill the others

**Found by** the second independent tester of 0.5.0's fixes to storage and consensus (a model).

**How it showed.** The node with room took the lead and went on, until the other two could not write.

**Cause.** Only the leader's disk held steps back.

**Fix.** Nodes that are short of room say each second how much they have, and the leader keeps within what a majority
has.

**Test.** `test_outputs_are_limited_by_the_room_of_a_majority_and_not_of_one_disk` in `tests/disk/test_disk_keeping.py`,
and the tester's script on three real nodes.

**Cost.** One small message a second from such a node.
