# C10: one name that got no answer took down all other names

**Found by** the first independent review of the system's edges (a model).

**How it showed.** Once a dead node's name got no answer, the live nodes reached neither each other nor a
model server by name.

**Cause.** Every lookup ran on libuv's few threads, and went on after its dial had timed out, so they queued
without end.

**Fix.** Each name has at most one lookup in flight, on a thread of its own, for peers and servers alike
(`eventloop/lookups.py`). A dial's time limit starts after its lookup.

**Test.** `test_a_dead_nodes_silent_name_holds_up_neither_peers_nor_servers` in
`tests/contract/runtime/test_host_names.py`.

**Cost.** A thread is started for each lookup. An address needs none.
