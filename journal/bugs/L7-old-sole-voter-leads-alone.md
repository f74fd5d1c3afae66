# L7: a disk from when its node was the only voter led alone

**Found by** the first independent review of operations (a model).

**How it showed.** With a file of three nodes and the other two paused, it began to serve after 2 s, denied
their jobs and acknowledged its own.

**Cause.** The node asked its peers for 2 s, and took silence for an answer.

**Fix.** A sole voter whose file lists others waits until one answers, and says so (`membership/inquiry.py`).
One that waits to be added counts; one of another cluster does not. It also waits if its disk is from the
middle of its growth, whatever the file says.

**Test.** `test_a_disk_from_before_growth_waits_for_the_nodes_of_its_file`,
`test_a_sole_voter_takes_the_word_of_a_node_that_waits_to_be_added` in
`tests/contract/membership/test_second_clusters.py`.

**Cost.** After shrinking to one node, that node needs the new file at its next start. A lone node that
restarts in mid-growth, with all its new nodes gone, needs its old file and `--vouch`.
