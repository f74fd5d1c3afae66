# W89: after a vouch that lost entries, a feed reader missed later jobs

**Found by** the independent tester of stored state (a model).

**How it showed.** A lagging disk was vouched for. A reader that went on with its cursor got 200 each time, and never
saw 19 of the next 40 jobs.

**Cause.** A cursor held only indexes, and the new epoch uses the lost ones again.

**Fix.** It also holds each shard's epoch. If that has passed, its position moves back to where the log forked, which
mends a restore too. Cursors of 0.4.0 count as epoch 0.

**Test.** `tests/operations/test_feed_after_a_vouch.py` failed before the fix.

**Cost.** Four more bytes for each shard. A job whose end was undone comes again.

**What remained.** Two cases still skipped jobs: see [W97](W97-feed-skips-a-replaced-tail.md).
