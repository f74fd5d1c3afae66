# C9: two diallers closed each other's links for ever

**Found by** the first independent review of consensus (a model), and the first independent review of
operations (a model).

**How it showed.** With a new node at a dead member's address, no message that took over 0.15 s arrived, so
the change never ended. A replaced machine that booted again kept its replacement down most of the time.

**Cause.** Any greeting replaced the link that its node had. A dialler kept a link to whichever node answered,
so two dialling tasks fought over one peer, and so did two processes under one name.

**Fix.** A dialler hangs up on the wrong node, and otherwise confirms. Each mesh greets with a random token.
The process that answers at the file's address is the node; a caller with another token is refused, told why,
and logged. A link now also closes when a reload changes its peer's address.

**Test.** `test_a_dead_node_is_replaced_by_another_name_at_its_address`,
`test_a_replaced_machine_that_boots_again_disturbs_nobody` in `tests/peers/test_peer_ports.py`.

**Cost.** A machine that reboots within 3.5 s of losing power waits for its old links to time out.
