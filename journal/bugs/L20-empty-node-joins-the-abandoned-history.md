# L20: after a restore, an empty node joined the history that was given up

**Found by** the independent tester of the fixes to consensus and membership (a model).

**How it showed.** Two nodes were restored from before a change to {n3, n4}. n4 booted on its own disk, and n3
on an empty folder. n3 joined on the word of the restored nodes, then took n4's membership, and the two became
a second cluster with the same id.

**Cause.** A membership was judged by the log's history alone, and an empty log believes anything. The fix of
L2 had not covered that.

**Fix.** Memberships are ordered by epoch and then version, in the replica, in joining, and in the questions
before a start. The identity file has only the first partition's forks, so while another partition's log is
empty, it refuses any peer whose version is ahead of its node's first partition. A node also waits half a
second before it takes its own removal for final.

**Test.** `test_a_machine_of_an_abandoned_change_misleads_no_empty_node`,
`test_no_partition_of_an_empty_node_recovers_from_an_abandoned_machine`,
`test_a_node_on_a_backup_is_not_removed_by_a_change_that_the_others_gave_up` in
`tests/membership/test_joining_again.py`.

**Cost.** A removed node exits half a second later.

**Wrong guess.** The order alone seemed enough, since a live member calls within 0.2 s and corrects any
partition. The second test cuts those calls off.

**What remains.** A node on a backup, or an empty one, that hears only machines of the abandoned history has
nothing to judge them by. [C25](C25-empty-node-joins-an-earlier-restore.md) shows why no rule can.
`test_an_empty_disk_that_hears_only_a_stray_never_serves_its_history` in `tests/consensus/test_stray_machines.py` is expected to fail.

**Ended by** [`keelhaul recover`](../recover.md). The machines that are left out keep the old id. A node whose file names the new one ignores them, and so does any node that hears the
recovered one. The tests above went with the epochs, for `test_old_machines_that_still_run_neither_join_it_nor_mislead_its_new_nodes` in `tests/contract/recover/test_recovering.py`.
