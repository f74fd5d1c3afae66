# L15: after growing from one node, a vouch threw out the only surviving disk

**Found by** the review of the design for these fixes (a model).

**How it showed.** The first node, with its log lost, won alone. The node that held every job exited. A node that
`reconfigure` had left alone could not be vouched for at all.

**Cause.** An empty log has the founding membership, and elections went by the log's.

**Fix.** A log that is two versions behind the known membership votes and recovers by the known one, and so does the
log that orders the stages if it is behind at all. If it wins, its epoch begins with a checkpoint that holds that
membership.

**Test.** `test_a_vouched_founder_with_no_log_does_not_outvote_the_surviving_disk` and
`test_a_node_that_was_left_alone_can_be_vouched_for` in `tests/consensus/test_restored_clusters.py`.

**Cost.** None measured.

**Options.** The design allowed every log to be one version behind. For the ordering log that would have left the
change waiting for a stage that nobody proposes.
