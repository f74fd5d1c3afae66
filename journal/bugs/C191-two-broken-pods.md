# C191: the manual's loop never mended two pods that a bad change had broken

**Found by** the independent tester of upgrades (a model). Like [C171](C171-restart-loop-never-ends.md), it came with the fix of C109.

**How it showed.** Two pods got a wrong `secretName`, so their nodes exited. After the value was corrected, the loop evicted nothing in 75 s.

**Cause.** The disruption budget refuses a running pod that is not ready while another is down. C171's pod was alone, and pending.

**Fix.** The loop deletes a pod whose node is not running, which takes nothing from the cluster.
The tester's `unhealthyPodEvictionPolicy: AlwaysAllow` also mends it. We left that out, since every node is unready while there is no majority, and a drain could then stop the sound ones.

**Test.** `test_the_manuals_loop_mends_two_pods_whose_nodes_exit`.

**A rollback to the chart of 0.6.0.** The same tester found that `helm rollback` then brings back rolling updates, and removes `pods.toml` from under the running pods.
Helm applies the old chart's own manifests, so the new chart cannot prevent that. The manual wrongly said that it was safe, and now says to keep the chart and set the old image.
