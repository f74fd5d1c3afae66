# L59: `reconfigure` said "Done" of a cluster that had none of the jobs

**Found by** an independent tester (a model).

**How it showed.** The new file kept no old node. Its nodes formed a cluster of their own, which already had the nodes that the file asked for. In 20 of 20 calls
at a new node the command exited 0, which permits destroying the old machines.

**Cause.** Empty nodes formed a cluster unasked, and "done" meant only that the cluster which answered had the file's nodes.

**Fix.** [Forming needs `keelhaul init`](../forming.md). An operator may still run that on the new nodes, so an answer of "done" to the first question is now checked. The command exits 1
if another of its URLs leads to another cluster, if the file's `cluster.id` differs, or if the cluster has never changed and has no job.

**Test.** `test_new_nodes_that_formed_a_cluster_of_their_own_are_never_called_done` in `tests/membership/test_what_done_means.py`, which fails on 0.5.0.

**Options.** Refusing every cluster that never changed would break whoever runs the command at each deployment. So one that has jobs exits 0, but prints that nothing was changed or
copied, and never "Done". It takes `init` on the new nodes, jobs sent to them, and no old URL or id, and is then the same as a repeat on a healthy cluster.
