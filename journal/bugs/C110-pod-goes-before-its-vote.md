# C110: the chart took a node's pod away before its vote

**Found by** the independent tester of deployment and monitoring (a model).

**How it showed.** Going from two nodes to one stopped the cluster. From four to three, `reconfigure` read the pod's old file and printed `Done`, and one eviction then stopped it.

**Cause.** One value set both the nodes of the file and the number of pods.

**Fix.** The chart looks up how many pods there are, and keeps them until `nodes.pods` is set in a later upgrade. The manual's command reads the ConfigMap itself.
`helm rollback` renders nothing, so a hook refuses one that would take pods away: its name is taken for as long as there are more. Helm then shows the release as pending, until it is rolled back to the current revision.

**Limits.** Helm cannot see votes, so it takes `nodes.pods` on the operator's word. Tools that only render the chart have no `lookup`, and must always set `nodes.pods`.

**Tests.** `test_scale_from_two_nodes_to_one.py`, `test_removal_says_done_too_early.py` and `test_chart_keeps_voters_pods.py` in `tests/operations`. The second required that the pod go first, which is the bug. It now only waits to see whether it does.
