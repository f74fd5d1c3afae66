# L11: an empty disk recovered from an old one

**Found by** a reading of the project's own docs (a model).

**How it showed.** With four nodes, one old disk, one empty and one away, a committed entry was lost.

**Cause.** An empty disk counted reporters that were themselves recovering, and so unchecked.

**Fix.** It counts those only if every voter is in reach, and takes a fresh report when one comes up.

**Test.** `test_an_empty_disk_does_not_recover_from_an_old_one_that_is_itself_recovering`. `spec/replication.pml`
holds for this case in 4,399,023 states, and fails without the rule.

**Cost.** After a power loss on five nodes, three intact disks and an empty one now wait for the fifth node or a
vouch. The simulator's `_can_recover` demanded more than that, and was changed.

Going on there is not safe: one of the three may be old, and may have shared an entry with just the empty and the absent
one. `EMPTY_TRUSTS_RECOVERING` on five nodes in `spec/restarts.pml` loses it. The wait has a test that is expected to fail.

**What went wrong on the way.** It first asked for every member, which was C26.
