# C4: the recovery from losing most disks could not start

**Found by** the first independent review of consensus (a model).

**How it showed.** With four or five nodes and one surviving disk, the vouched empty nodes waited for ever.

**Cause.** An empty node joined only once it heard half the voters, whether or not it was vouched for.

**Fix.** A vouched empty node joins on one member's word.

**Test.** `test_one_surviving_disk_and_vouched_empty_nodes_bring_the_cluster_back` in
`tests/membership/test_joining_again.py`.

**Cost.** That one member may be out of date. The node then joins again
(`bugs/L11-wiped-node-takes-a-removed-id.md`).
