# S4: a stream of zeros to the peer ports stopped the cluster

**Found by** the first independent review of the system's edges (a model).

**How it showed.** One connection to each node, sending only zeros, got every submit refused.

**Cause.** Four zero bytes counted as a keep-alive even before the proof, and each cost a turn of a Python
loop.

**Fix.** Keep-alives are sealed. Before its proof a caller gets two frames of fixed size, 56 bytes in all, and
is hung up on at the first wrong one. A host from which nobody has proved the secret gets 16 handshakes in
each quarter second, and its connections are the first to go when 256 are waiting (`peers/doorway.py`).

**Test.** `test_zeros_on_the_peer_ports_cost_no_job` in `tests/peers/test_peer_ports.py`. It runs with and
without TLS.

**Cost.** None for peers. A flood of new connections still costs an accept and a close each, one in a turn of
the loop. From a peer's own host it also costs handshakes, since a limit there would keep that peer out.
