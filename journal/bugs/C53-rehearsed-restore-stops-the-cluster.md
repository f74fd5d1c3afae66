# C53: a rehearsed restore stopped the live cluster

**Found by** the independent tester of the operator's tools and stored state (a model).

**How it showed.** Backups of two nodes of three were restored on other machines, with the same secret, while the cluster was idle. The third
live node then stayed apart from its peers. If the copies were reconfigured to match their file, it exited as removed, the other two called
each other apart, and every submit got 503.

**Cause.** The copies called the third node at its saved address. It had committed nothing past their fork, so it believed the forks and the
membership in their greeting, before it refused them as twins of its peers. It then announced both to its peers.

**Fix.** A node takes a later epoch, in a greeting, a heartbeat or an announcement, only from a process that has answered at a member's address.
A sole voter still believes any caller, since it would otherwise serve an old disk.

**Test.** `test_a_rehearsed_restore_costs_an_idle_cluster_nothing` in `tests/consensus/test_restored_clusters.py`, which failed without the fix.

**Cost.** After a vouch, a node that was away may take one more redial, 0.15 s, to accept its peers. A node that missed both a vouch and the
replacement of all its peers waits 5 s, and then believes the new ones. At first it waited for ever, as the tester of this fix (a model) showed.

We first held that such a node cannot tell the new ones from a rehearsal's. [C62](C62-lone-node-follows-a-rehearsal.md) shows that it mostly can.

**What went wrong on the way.** Believing nothing from a twin is not enough: a node that has just started has no peer to compare a caller with,
and a node that the rehearsal adds is nobody's twin. The first fix checked only greetings under a member's name, and had a node that is up with
a quorum ignore other callers. A node that restarted while a new name was calling was still removed.
The second let a copy be heard before it had begun its epoch, in the place of a node that was down. Its crash vector then sent a live node of a
bare majority back into recovery, as the tester of this fix (a model) showed. So a caller that is recovering must have answered too
(`test_a_rehearsed_restore_restarts_no_node_of_a_bare_majority`).
