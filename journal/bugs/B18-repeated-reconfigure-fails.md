# B18: repeating `reconfigure` failed if its URL was a removed node

**Found by** a second independent tester of the operator's tools (a model).

**How it showed.** It exited 1 with "No node answered", though the change was done.

**Cause.** The file's nodes are asked only after a first answer has named the cluster.

**Fix.** If nothing answers, it asks them how the change stands, and begins none. It believes them only if
they have been through a change, since new nodes may have formed a cluster by themselves.

**Test.** `test_the_same_command_ends_well_after_the_node_that_it_asks_has_been_removed`,
`test_a_cluster_that_only_the_file_names_is_neither_changed_nor_called_done` in
`tests/membership/test_what_done_means.py`.

**Cost.** It first waits out its patience of 25 s.
