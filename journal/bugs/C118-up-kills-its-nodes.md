# C118: `keelhaul up` killed sound nodes

**Found by** the independent tester of deployment and monitoring (a model), on 0.6.0.

**How it showed.** With a fourth node in the file waiting to be added, one node's death made `up` kill the serving majority. After a
reload had raised `drain_s`, a stop killed the node at the old value, and broke its chat.

**Cause.** `up` treated any ending as a failed start until every node was ready, which such a file never reaches. It timed its stop
by the file as it was at the start.

**Fix.** An ending is fatal only while a new cluster forms, which needs every node. `up` no longer has a time limit of its own for a
stop, since each node bounds that itself.

**Test.** `tests/contract/cli/test_up_kills_its_nodes.py`.
