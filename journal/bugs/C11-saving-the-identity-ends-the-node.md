# C11: an error in saving `identity` ended the node

**Found by** the first independent review of consensus (a model).

**How it showed.** During a change of nodes, a node whose disk took no writes exited. On a slow disk two
partitions wrote the same draft file, and the second found it gone.

**Cause.** Every partition of the first worker saved the file, and any error ended its task group.

**Fix.** One task saves it, and tries again each second. A start that only has addresses to add goes on if it
cannot save them.

**Test.** `test_a_node_with_a_slow_disk_outlives_a_change`,
`test_a_node_whose_disk_takes_no_writes_outlives_a_change_and_saves_it_later` in
`tests/membership/test_joining_again.py`.

**Cost.** The file may lag behind the log, which has the membership too.
