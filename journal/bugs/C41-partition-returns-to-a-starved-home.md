# C41: a partition returned to a home that was still starved

**Found by** the independent tester of the fix of C28 (a model).

**How it showed.** After a hand-over, a 2 s spell on the last well peer sent the partition back, and 188 of
669 jobs got 503.

**Cause.** A starved node calls itself fit once no peer is better off, and a sound leader sends a partition to
its fit home.

**Fix.** A sound leader never moves a partition to a peer that is starved.

**Test.** `test_a_shard_does_not_return_to_a_home_that_is_still_starved` in
`tests/consensus/test_who_leads.py`. The finder's run on real nodes was not repeated.

**Cost.** None measured.
