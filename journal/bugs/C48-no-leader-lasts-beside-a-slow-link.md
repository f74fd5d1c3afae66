# C48: no leader lasted beside one slow follower

**Found by** the independent tester of the core (a model).

**How it showed.** One follower of three had round trips of 1.4 s. After a restart or a crash of the leader, every submit failed for as long
as it was watched. No job was lost.

**Cause.** A leader stepped down after 1.2 s with no confirmation, and the first one takes a round trip. The slow node won again each
time, since it had the lowest id.

**Fix.** That wait, and an election's, are longer by the measured round trip to a quorum. A node that a quorum names as lagging is
passed over for the lead (C27).

**Test.** `test_a_slow_follower_does_not_keep_the_cluster_without_a_leader` and
`test_a_leader_outlasts_the_loss_of_its_only_quick_follower` in `tests/consensus/test_lagging_leaders.py`. Without the fix both
failed, though the first only for a crash. The
finder's runs on real nodes now get 20 of 20 accepted.

**Cost.** None measured. A leader that is cut off has no quorum to measure, and steps down as soon as before.
