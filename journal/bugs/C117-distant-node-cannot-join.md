# C117: a distant node could not be added

**Found by** the independent tester of the known issues (a model).

**How it showed.** With a round trip of 2 s, `reconfigure` waited for a node to run on an empty folder, which it did.

**Cause.** The whole handshake had 4 s, and each request began it again. Three more limits were of that kind: 1.75 s for TCP and TLS, 3.5 s for the two round trips after TLS, and 1 s for a node's answer to `repartition`.

**Fix.** A handshake that is under way outlasts the request, and the next request takes its result. An absent node is still named after 4 s. TCP and TLS have 4.75 s, each later round trip has 3.5 s, and so has that answer. The cost is that a dial whose packets were dropped is begun again 3 s later, though the kernel repeats it meanwhile. The other triggers of K31 were not looked at.

**Tests.** `tests/contract/membership/test_far_node_cannot_join.py`. Its relays do not delay TCP's own handshake.
