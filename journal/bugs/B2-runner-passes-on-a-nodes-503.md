# B2: a healthy runner passed on a draining node's 503 as its own

**Found by** a checker of a record of clients' requests against every promise (a model).

**How it showed.** Some of its `/readyz` probes failed all through a node's drain, though it accepted jobs.

**Cause.** It asked one node for its health, in turn.

**Fix.** It asks all, and takes the first that is ready.

**Test.** `test_a_runner_stays_ready_while_a_node_drains_but_not_without_a_majority` in
`tests/contract/runtime/test_runner_beside_nodes.py`.

**Cost.** A probe of a runner costs a call to each node.
