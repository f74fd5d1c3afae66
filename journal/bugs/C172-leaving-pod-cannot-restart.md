# C172: a pod that the chart kept for its vote could not restart

**Found by** the independent tester of the fixes to membership (a model). It is what was left of [C110](C110-pod-goes-before-its-vote.md).

**How it showed.** `nodes.replicas` went from two to one, and `kh-1` was evicted before `reconfigure`. It exited with "has no node 'kh-1'", and the cluster stopped.

**Cause.** The pods shared one file, which listed only the nodes that were wanted.

**Fix.** The nodes run on `pods.toml`, which lists every pod. `keelhaul.toml` still lists the wanted nodes, so the commands that read it are unchanged.

**Test.** `tests/contract/operations/test_leaving_pod_restarts.py`.
