# L11: an empty disk recovered from an old one

**Found by** a reading of the project's own docs (a model).

**How it showed.** With four nodes, one old disk, one empty and one away, a committed entry was lost.

**Cause.** An empty disk counted reporters that were themselves recovering, and so unchecked.

**Fix.** It counts those only if every voter is in reach, and takes a fresh report when one comes up.

**Test.** `test_an_empty_disk_does_not_recover_from_an_old_one_that_is_itself_recovering`. `spec/replication.pml`
holds for this case in 4,399,023 states, and fails without the rule.

**Cost.** After a power loss on five nodes, three intact disks and an empty one now wait for the fifth node or a
vouch. The simulator's `_can_recover` demanded more than that, and was changed.

Going on there is not safe. This history loses a job with two lost disks of five, which is within the stated limits:

1. d and e are cut off for a moment. A job is committed on a, b and c, and acknowledged.
2. Every machine loses power, and a stays off.
3. b's disk comes back as it was just before that job, and c's is empty.
4. b, d and e have three sound-looking disks that agree, and none has the job. If c recovered from them, they would elect a leader without it.

The four see exactly what they would if the job had never been sent and b's disk were current, so no rule can go on in the one case and
wait in the other. Without e, it is the history for four nodes. `test_that_wait_is_all_that_saves_an_entry_if_one_of_the_disks_is_old` in
`tests/consensus/test_limits_of_recovery.py` runs both: the job is lost without the rule, and kept with it once a returns.
`EMPTY_TRUSTS_RECOVERING` on five nodes in `spec/restarts.pml` loses it too. The wait has a test that is expected to fail.

**What went wrong on the way.** It first asked for every member, which was C26.
