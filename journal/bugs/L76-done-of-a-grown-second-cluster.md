# L76: `reconfigure` said `Done` of an empty second cluster

**Found by** the independent tester of the core (a model).

**How it showed.** New nodes were given `init` and more partitions. The command printed `Done` and exited 0, though they had none of the jobs.

**Cause.** It took a membership version above 0 for a change of nodes, but `repartition` and `finalize` raise that too.

**Fix.** The reply has `has_first_nodes`, which says whether the cluster has only ever had the nodes that formed it. Comparing just the voters was wrong: adding a node and removing it again then printed that nothing had changed (`tests/contract/membership/test_removal_is_denied.py`). An addition that was called off still counts as a change.

**Tests.** `tests/contract/membership/test_done_of_a_grown_second_cluster.py`.
