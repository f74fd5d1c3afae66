# B8: a fail-over passes 10 s once every sync takes about 3 s (open)

**Found by** the makers of the first list of bugs (models), who had seen it once.

**How it shows.** In the simulator, three busy nodes lose their leader. From then until a new request is committed takes 3.3 to 4.1 s with syncs
of 1 s, 6.5 to 8.3 s with 2 s, and 9.7 to 12.3 s with 3 s, in eight runs each. Nothing is lost.

**Cause.** Four writes must follow each other: the one under way, the vote, the term's first entry and the request. No timer adds much to them.

**Fix.** None. Only a change to the rules of voting or committing could save a write: see the options in [slow-disks.md](../slow-disks.md). That
would risk jobs in order to move the limit from syncs of 2.4 s to about 3.2 s.

The least risky of them skips the term's first entry if a majority had saved the whole log in the old term. A majority that merely holds the same log is not enough, since a later term's entry elsewhere could still
replace it. We counted how often that would apply, with three nodes and syncs of 3 s: in 20 of 20 runs with one request, and in 0 of 20 with 50 a second, where the last entries are always saved
together with the vote. It would pass the test below and help no busy cluster, so it was not built.

**Test.** `test_the_fail_over_and_a_request_take_under_10_s_if_every_write_takes_three` in `tests/consensus/test_slow_disks.py` is expected to fail.
