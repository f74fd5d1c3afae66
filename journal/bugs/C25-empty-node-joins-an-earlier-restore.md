# C25: after a second restore, an empty node copied the first

**Found by** the tester of the fixes to consensus and membership (a model). Its test then failed once on a crowded machine,
after a first fix.

**How it showed.** The node stayed apart from the live nodes and answered 503, at first in half of all tries.

**Cause.** A log with no commit past the fork admits every history, and copied the highest position that it heard of. It did
that after one second, however few had reported. Joining also took two restores for one, since their memberships are equal.

**Fix.** Members support a joining node only if their histories agree. A node whose disk is empty, damaged or restored then
takes no entry, page, term or third node's incarnation until the peers that share one history are enough to recover from. It
ignores those that differ from them. It could not have recovered with fewer, so it waits no longer than before.

**Test.** `tests/consensus/test_stray_machines.py`, of which 33 of 52 cases failed without the fix.
`test_no_partition_of_an_empty_node_copies_an_earlier_restore` now also pauses the live nodes for 4 s, and failed 3 of 3 times.
`tests/membership/test_two_restores.py` covers joining.

**Cost.** One more heartbeat when such a node starts. While it waits for enough peers, it copies nothing ahead.

**What went wrong on the way.** Judging by the forks in the identity file helped only the first partition. The next try
ignored a recovering peer that was apart from one that is up. That left four ways in, which the simulator shows every time:
hearing only the stray for a second; a stray that was never stopped, and so is up; a node on a backup; and the stray's
higher term, which passed through the node and made the live cluster begin another epoch.

The fix then counted every planned stop that a peer had seen, so a stray that saw the others stop for the restore was enough alone, as the
tester of this fix (a model) showed. A stop now counts only after a second of listening, for a node that was not heard, and from
witnesses that make a quorum with the empty node.

**What cannot be fixed.** If a restore gave up a change of nodes, and a node on a backup hears only machines of that change, it
sees just what it would if the change had stood and its own backup were old.
Likewise, if a restored node of three is emptied again and hears only a stray that saw the other stop for the restore, it sees just
what it would during that node's maintenance.
So it does among five, if it hears only two such strays. `spec/strays.pml` has the rules, and gives that trace with `STOPS`.
