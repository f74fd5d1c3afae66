# C26: an absent learner kept every voter from recovering

**Found by** the tester of the fixes to consensus and membership (a model). The fix of L11 brought it.

**How it showed.** After a power loss during a change, with one empty disk, no node became ready.

**Cause.** An empty disk waited for every member, though one with no vote has never helped to commit.

**Fix.** It waits for the voters only, and names those that are absent.

**Test.** `test_an_absent_learner_keeps_no_emptied_voter_from_recovering` in
`tests/consensus/test_changing_membership.py`.

**Cost.** None.

**What went wrong on the way.** The simulator's endings start every member, so it could not see this.
