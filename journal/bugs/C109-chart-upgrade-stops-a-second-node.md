# C109: an upgrade of the chart stopped a second node while one was down

**Found by** the independent tester of deployment and monitoring (a model).

**How it showed.** `kh-0` was evicted, and `image` changed. Kubernetes deleted `kh-2` at once, and jobs got 503.

**Cause.** With parallel pods, a rolling update waits only for those with higher numbers, and ignores the disruption budget.

**Fix.** The StatefulSet restarts no pod. The manual's loop evicts each in turn, so every planned stop passes the budget. An upgrade thus takes one more command.

| other option | why not |
| --- | --- |
| `rollingUpdate.maxUnavailable` | Kubernetes 1.34 ignores it by default. |
| Ordered pods | A new cluster never forms, and the field cannot be changed. |
| A hook that evicts the pods | It needs rights in the API and an image with a client, and could not be run without a kubelet. |

A server-side apply cannot remove the `rollingUpdate` field that Kubernetes filled in, even with `null`. So a release that Helm 4 installed needs one `kubectl patch`, or its upgrade is refused.

**Tests.** `tests/contract/operations/test_upgrade_beside_a_down_pod.py`, which also runs the manual's loop.
