# L127: an old sole voter served beside distant nodes

**Found by** the independent tester of membership (a model).

**How it showed.** One node grew to three, and its machine was put back to a snapshot from before that. The others were up, 0.3 s away. It denied completed jobs, and lost about 50 that it accepted. 0.6.0 does the same.

**Cause.** A sole voter listened for 0.5 s, and then dropped any handshake that was under way. A greeting takes three round trips, or five with TCP and TLS.

**Fix.** In `membership/waiting.py`, for a node that forms or joins a cluster too:

- The handshakes that are under way when the wait ends are seen to their end. Later ones are not, or a health check on the peer port could hold a node back for ever.
- Before a caller has connected there is no evidence to wait on, so a time remains. It is now 4.5 s, which covers two round trips of 2 s, and the kernel's repeats of a dropped packet. A node whose peer address is on loopback keeps 0.5 s, since no other machine can dial that.
- The time is counted in polls, so a pause of the process does not use it up.

**Cost.** 4 s more for a start of a single node, for a first start, and for a start on an empty disk while a listed node is down, unless the peer address is on loopback. A file that differs from the disk, while a node is down, costs 2.5 s more.

**What remains.** A tunnel that ends on loopback, and that passes a distant caller on only now and then, gets 0.5 s. A snapshot with 0.6.0 on it has the old wait.

**Tests.** In `tests/membership`: `test_old_disk_beside_distant_nodes.py`, and `test_listening_for_callers.py` for the times, since the relays do not delay TCP's own handshake.
