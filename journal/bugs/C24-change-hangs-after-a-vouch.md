# C24: a crash during a change hung it, in a cluster that was once vouched for

**Found by** the tester of the fixes to consensus and membership (a model).

**How it showed.** Every repeat waited for "every partition to catch up".

**Cause.** A later partition took its membership from the identity file with no forks, so its peers did not believe
it, and it never learned any.

**Fix.** A membership that the node's own first partition passes on takes the receiving log's forks, and memberships
are ordered by epoch first.

**Test.** `test_a_change_that_a_crash_interrupts_ends_in_a_cluster_that_was_once_vouched_for` in
`tests/consensus/test_restored_clusters.py`.

**Cost.** None.
