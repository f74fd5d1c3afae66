# C62: a node that was alone for 5 s followed a rehearsed restore

**Found by** the developer who fixed C53 (a model), who took it for a limit. It showed on real nodes at the first try.

**How it showed.** Two live nodes of three were down. Their backups were restored elsewhere with the same secret, and reconfigured to a file with a
new name. The third live node exited as removed.

**Cause.** After 5 s without a majority a node believed any caller that it did not know, since its peers might have been replaced.

**Fix.** It believes one only if that caller's membership keeps them both. A rehearsal calls a live node because its file leaves that one out, so its
change can only remove it.

**Test.** `test_a_node_that_has_long_been_alone_does_not_follow_a_rehearsal` in `tests/consensus/test_restored_clusters.py`, which failed without the fix.
`spec/strays.pml` fails with `ANY_STRANGER`.

**Cost.** A node that missed a vouch and the replacement of all its peers, and is then itself removed, does not learn of that, and must be stopped by hand.

**What remains.** A rehearsal whose own file lists a live node, at its real address, beside a new name, is a cluster that wants that node.
