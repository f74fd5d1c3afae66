# L55: an old disk from the learning stage of a growth recovered alone

**Found by** the tester of the fix of [L51](L51-later-partition-overrules-the-membership.md) (a model), by reading. We showed it in the simulator only.

**How it showed.** A lone node grew to three, and booted on a disk from the learning stage. Its identity file had the joint stage, as after a word from
a peer that then died. It came up with no peer in reach, without entries that it had acknowledged. It did so in a cluster that was never restored too.

**Cause.** A log may be one stage behind, because the voters that it recovers from would tell it of the next. A sole voter asks nobody.

**Fix.** Once such a log's node knows of the joint stage, it needs reports by that membership. The first partition needed those already.

**Test.** `test_a_sole_voter_that_knows_of_the_joint_stage_does_not_recover_alone` in `tests/consensus/test_changing_membership.py` failed without
the fix. So does `spec/growth.pml` with `LEARNERS_NOT_ASKED`.

**Cost.** None measured.

**Also.** In the joint stage, a former sole voter said that it waited for one other node when it needed two. It now counts the new voters.
