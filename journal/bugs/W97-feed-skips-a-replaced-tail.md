# W97: after a vouch, the feed still skipped jobs in two cases

**Found by** the developer who fixed [W89](W89-feed-skips-jobs-after-a-vouch.md) (a model), by reading. We showed both on real nodes.

**How it showed.** Two jobs timed out in a deposed leader's uncommitted tail, and its disk was vouched for. A reader that had got one of them from the
lost history never got the other. And a reader that had followed a restore missed 5 of 5 jobs when the newer disk was brought back after all.

**Cause.** A cursor went back only to the fork, but a fork takes over entries that the lost history had replaced. A cursor from an epoch
that was given up went back to the first fork, though its own may have been earlier.

**Fix.** A cursor holds terms in place of epochs, and a fork notes how much of its log was known to be committed. A cursor from a later term than the
fork's last entry goes back to there. One from an epoch that was given up starts again.

**Test.** `test_a_reader_gets_a_job_that_ended_in_the_tail_of_a_deposed_leader` and `test_a_reader_gets_the_jobs_of_a_disk_that_is_brought_back_after_a_restore`
in `tests/operations/test_feed_after_a_vouch.py`. Both failed without the fix.

**Cost.** Four more bytes of cursor for each shard, and a field with a default in each fork. After a vouch that lost a whole term, a few more jobs may come again.
After a restore that gave up the cursor's epoch, every kept job does. Nothing in the restored cluster says where that epoch began, so fewer could mean a miss.

**What went wrong on the way.** The first fix knew an epoch only by a fork's log, so a lone node that lost its log after an earlier vouch repeated every job.
A fork's archive now counts too. The last test in that file failed before.

**Options**, only reasoned. Going back to the known commit at every fork needs no terms, but repeats jobs after a vouch that lost nothing.

**Later.** A cursor of 0.4.0 names no term, so it passed for one from before the tail and kept its place there. It now goes back to the known commit too.
`test_a_fork_of_format_3_still_moves_a_cursor_back` in `tests/consensus/test_lineage.py` has that case, for which 0.5.0's `shared_through` gives 10 and not 7.
The test of the deposed leader went with the vouch for empty folders that it needed.
