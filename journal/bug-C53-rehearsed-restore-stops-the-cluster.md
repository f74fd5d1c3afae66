# C53: a rehearsed restore stopped the live cluster

**Found by** the independent tester of the operator's tools and stored state (a model).

**How it showed.** Backups of two nodes of three were restored on other machines, with the same secret, while the cluster was idle. The third
live node then stayed apart from its peers. If the copies were reconfigured to match their file, it exited as removed, the other two called
each other apart, and every submit got 503.

**Cause.** The copies called the third node at its saved address. It had committed nothing past their fork, so it believed the forks and the
membership in their greeting, before it refused them as twins of its peers. It then announced both to its peers.

**Fix.** A caller under a member's name that brings a later epoch is heard only once the same process has answered at that member's address.
And a node that is up takes no later epoch by hearsay while it has a quorum whose logs never took it, which covers callers under new names.

**Test.** `test_a_rehearsed_restore_costs_an_idle_cluster_nothing` in `tests/consensus/test_restored_clusters.py`. All three cases failed
without the fix.

**Cost.** After a vouch, a node that was away may take one more redial, 0.15 s, to accept its peers.

**Option.** Believing nothing from a twin is not enough. A node that has just started has no peer to compare a caller with, and a node that
the rehearsal adds is nobody's twin.

**What remains.** A live node that starts, or has no majority, while a rehearsal with a new name is calling it sees just what a real restore
would show, if the cluster has committed nothing since the backup. Another secret prevents that.
