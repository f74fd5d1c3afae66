# W101: a vouch that lost nothing made the feed repeat jobs

**Found by** an independent tester of the latest fixes (a model).

**How it showed.** One of three nodes was started six times with `--vouch` on its untouched disk, beside 12 readers that
were catching up. Each of 6 readers at the end got 1 to 3 jobs twice.

**Cause.** A page noted its epoch, waited for its turn, and then read on into the next epoch. Its cursor had a place
past the fork with the earlier epoch, so the next page went back to the fork.

**Fix.** A page during which the epoch changed is read again, within the same time limit.

**Test.** `test_a_page_that_waits_its_turn_through_a_harmless_vouch_repeats_no_job` in
`tests/gateway/test_feed_pages.py` failed before the fix.

**Cost.** One more read of a page at a vouch.

**Tried.** By reasoning only: giving the cursor the new epoch is shorter, but would skip jobs if a running node ever
gave up a commit.
