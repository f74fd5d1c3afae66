# C36: with one node dead, jobs filled the other follower's disk

**Found by** the second independent tester of 0.5.0's fixes to storage and consensus (a model).

**How it showed.** Jobs were accepted until it had no byte left, and the cluster stayed down.

**Cause.** Every member that had not complained counted as having room, even a dead one.

**Fix.** Only nodes in reach count.

**Test.** `test_a_dead_nodes_disk_does_not_stand_in_for_a_nearly_full_one` in `tests/disk/test_disk_keeping.py`, and the
tester's script on real nodes.

**Cost.** None measured.
