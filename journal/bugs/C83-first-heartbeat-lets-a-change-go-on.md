# C83: a link that worked one way let a change enter its joint stage

**Found by** the developer who reran the testers' tests on the last fixes (a model).

**How it showed.** The test of C18 on real processes hung in 3 of 4 runs. The change went on though the new
node could not reach the kept one, both then said that no majority was in reach, and `reconfigure` never
ended.

**Cause.** A peer's first heartbeat counts as an answer if it knows of this node's start, which it may have
learned from others. So for a moment the new node said that it reached the kept one, and one node's word was
enough.

**Fix.** Two of the new voters count as reaching each other only if both say so.

**Test.** `test_a_first_heartbeat_over_a_one_way_link_does_not_let_a_change_go_on` in
`tests/consensus/test_changing_membership.py`, which failed before.

**Cost.** A stage may wait for one more heartbeat.

The first guess was that two tests had shared their addresses. It failed alone too.
