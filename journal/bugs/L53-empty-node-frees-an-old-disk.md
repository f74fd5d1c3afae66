# L53: an old disk and an empty one of five forked a cluster that had grown

**Found by** the independent tester of the operator's tools (a model).

**How it showed.** One or two nodes grew to five. After a power loss, one booted on a disk from before the growth and another on an empty one.
They denied the jobs and acknowledged new ones, and the three sound nodes then stopped at every start.

**Cause.** A sole voter took the answer of any node with an empty folder for that of one that waits to be added. One of two voters waited only 2 s,
and its emptied peer recovered from it.

**Fix.** If a disk has at most two voters and the file lists more, the node waits for a member that has been up under its id. Others count only
once they are a majority of the file with it, since losing that many disks is past the limits anyway.

**Test.** `test_an_emptied_node_of_five_does_not_free_a_disk_from_before_growth` in `tests/contract/membership/test_second_clusters.py`, which failed without the fix.

**Cost.** A lone node that restarts with a file of four or five nodes before they are added needs two of them running, and not one.

**Two more ways,** which the tester of this fix (a model) showed. Nodes that wait to be added made that majority, though no disk of a member was lost. Now at most one node
of the file may be silent, so a file of five needs three running. And with three founders, an emptied node recovered from the old disk and a peer that had missed the growth. Now an empty member
joins only once each node of its file that its peers do not have as a member has answered, so it waits if its file lists a new or removed node that is not running. At first former members were left out of that, and the same tester forked a cluster that had added them again. The tests are
`test_nodes_that_wait_to_be_added_do_not_free_a_disk_from_before_growth` and `test_an_emptied_node_does_not_join_an_old_disk_and_a_peer_that_missed_the_growth`, which failed before.

**What remains.** In each case the node sees just what it would after a harmless restart, in which it is promised to go on. So no rule can tell them apart.
`spec/growth.pml` gives each trace, and finds no other for one to three founders among five nodes.

| the old disk's node has | and hears | which is just like | switch |
| --- | --- | --- | --- |
| its old file | none of the added nodes, and at most founders that are emptied or missed the growth | a restart of a cluster that never grew | `OLD_FILE` |
| a file of three, after growing from one to two | only the third, which waits to be added | a lone node's restart while one of its two new nodes is not yet running | `ONE_SILENT_OF_TWO` |
| a disk from the learning stage, as the sole voter | only a new node that missed the later stages | a crash in that stage, with the other new node down | `STALE_LEARNER` |

Waiting for every node of the file mends the second, and was built, but a lone node is promised to go on once one of them answers. The third was shown only in Spin.
`test_a_disk_and_a_file_from_before_growth_deny_no_job` is expected to fail for the first, and one case of `test_nodes_that_wait_to_be_added_do_not_free_a_disk_from_before_growth` for the second.

Members that are running call the old node before it serves, since it listens for 0.5 s and they dial every 0.15 s. The first of those tests passes for that, with one founder and with two.

## After 0.5.0: wait for every node

The second and third rows came from the promise that a lone node goes on once any one node of its file answers. Nobody needs that, so it was dropped.
A sole voter now waits for every node of its file and, in the learning stage, for every learner on its disk, even one that the file leaves out. Only
a peer that knows a later membership, or the other of two voters, ends the wait early. A learner's answer does not, since it may have missed the later stages.

`spec/growth.pml` now always includes both cases, and holds in 190,691 states. `ALL_BUT_ONE` and `LEARNER_ANSWERS` each put one old rule back, and each gives a trace.
The case of `test_nodes_that_wait_to_be_added_do_not_free_a_disk_from_before_growth` that was expected to fail on 0.5.0 now passes.

It costs a lone node whose file lists nodes that are not running: start them, or unlist them. The first row remains, and is part of the fault model.
