# C67: an empty node joined a rehearsed restore

**Found by** the developer who fixed C58 (a model), by reading, and left as a lead.

**How it showed.** Backups of two nodes ran elsewhere with the live secret. The third node started on an empty folder while its peers were paused, and
joined the copies, which called it. In one run it then stayed apart from its peers. In another a live node that had kept its disk refused jobs for the same reason.

**Cause.** A node that waits to join counted every caller, and a caller even replaced the answer from that name's address.

**Fix.** An answer wins over a call. A caller that has been through a restore or a vouch counts only if a node of the same epoch has answered at its address.

**Test.** `test_an_empty_node_does_not_join_one_while_its_own_peers_are_away` in `tests/contract/membership/test_rehearsals.py`, which failed without the fix.

**Cost.** In a cluster that was ever restored or vouched for, an empty member whose file gives no live member's address waits, and says so.

**What went wrong on the way.** That first held for new nodes too, so a change whose one kept node was dead was called off, as the tester of this fix (a model) showed.
Callers that are adding this very node now count (`test_callers_that_are_adding_a_node_are_not_taken_for_one`, which failed before).
