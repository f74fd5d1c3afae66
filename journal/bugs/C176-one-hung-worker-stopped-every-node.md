# C176: one hung worker stopped every node, though enough others were sound

**Found by** the independent tester of old disks (a model), in the fix for [L126](L126-a-disk-known-to-be-old-was-still-trusted.md).

**How it showed.** Six nodes lost power. One stayed away or came back empty, and a worker of another hung as it started. The four sound nodes were not ready after 60 s. With the hung worker's node off, they took 11 s.

**Cause.** While a log was missing, a partition waited without limit until the others had heard every reporter, even one that it did not need.

**Fix.** In `consensus/recovery.py`, that wait ends after 20 s if the node's own disk is intact and the reporters that were heard are enough. That is what stopping the hung node would have allowed. `spec/rollbacks.pml` with `SIX` holds in 475,523 states.

**Options.**

- The tester proposed to drop the unheard node's report. But its sound partition may have the only copy in reach, and `UNHEARD_ARE_DROPPED` loses the entry.
- Letting any node give up brings L126's loss back, through an empty disk that is filled from two old ones (`ANY_DISK_GOES_ON`). Such a node waits for peers that are up instead.
- The 5 s that apply with all in reach would miss a worker that is only slow to open its log.

**Cost.** A worker that is over 20 s late counts as out of reach where the others are enough, so what it alone knew of old disks is missed. With no vouch or planned stop, a loss then takes at least six nodes and three old disks in reach, beside the missing log. The nodes cannot tell that state from the one above, and stopping the hung node loses the same. `test_three_old_disks_of_six_wait_if_the_only_worker_that_knows_hangs` shows it, as an expected failure under L126. The hung worker's own partition lost its commits in that scenario before this change too, after 1.2 s, since no witness is in reach there. What is new is that the other partitions follow.

**Tests.** In `tests/consensus`: the three on a hung worker in `test_verdicts_on_disks.py`, and `test_four_sound_nodes_go_on_beside_a_hung_worker_and_a_missing_log` in `test_known_old_disks_are_not_trusted.py`.
