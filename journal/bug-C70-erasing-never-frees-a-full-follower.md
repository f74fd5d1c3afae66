# C70: erasing jobs does not free a follower whose disk has filled (open)

**Found by** the independent tester of the core and its promises (a model).

**How it showed.** A follower's smaller disk filled, and the jobs were erased by their tag. 130 s later it was still full, and
still held their text.

**Cause.** Such a node gets deletions only in pages, in the order of the log. It has no room for the kept jobs that come first.

**Fix.** None. More space or an expiry frees the node, and so does a start on an empty folder.

**What failed.** I tried storing the deletions of a page that is refused. The test failed in both runs: the one page that was
ever refused held a kept job and no deletion, and no later one is asked for.

**Options.** These were only reasoned.

- Asking peers for deletions alone needs a new request, and a write that erases rows ahead of the archive's coverage and outside
  the replica's checks of history. That was judged too risky for a node whose absence stops no job.
- Giving up the archive, as for damage, would copy all of it again for one deletion, and it might still not fit.

**Test.** `test_erasing_jobs_takes_their_text_from_a_full_follower` in `tests/disk/test_small_disk.py`, which is expected to fail.

**Cost.** None.
