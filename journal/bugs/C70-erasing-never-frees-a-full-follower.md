# C70: a follower whose disk had filled kept the text of erased jobs (for unfinished jobs, part of the fault model)

**Found by** the independent tester of the core and its promises (a model).

**How it showed.** A follower's smaller disk filled, and the jobs were erased by their tag. 130 s later it was still full, and
still held their text.

**Cause.** Such a node got deletions only in pages, in the order of the log. It had no room for the kept jobs that came first.

**Fix.** While it cannot follow, it asks its peers every 2 s for the deletions past its archive (`disk/missed_deletions.py`).
It erases their jobs, but stores no deletion and claims no further index. That is the archive that it would have had by copying
from a peer, whose pages leave out deleted jobs, so the protocol meets no new state. A deletion erases only earlier rows of its own key,
and is believed only from a peer that is up and of the same history. The answer also carries the time of expiry, since a deletion may
expire before it is asked for.

That argument missed a restore that gives up the deletion, and the fix caused [W103](W103-erased-job-stays-gone-after-a-restore.md).

**Still open.** A job that was unfinished when the node fell behind is in its ledger, and so in each checkpoint of its log. To take it
out would give the node a state that no prefix of the log gives, which it could send to a peer or be vouched for with.

**What failed.** I first tried storing the deletions of a page that is refused. The test failed in both runs: the one page that was
ever refused held a kept job and no deletion, and no later one is asked for.

**Options.** These were only reasoned.

- Storing the deletions would leave a gap in the coverage between each two, and move the index from which the node catches up.
- Giving up the archive, as for damage, would copy all of it again for one deletion, and it might still not fit.

**Test.** `test_erasing_jobs_takes_their_text_from_a_full_follower` in `tests/disk/test_small_disk.py`, which failed without the fix, and
`tests/disk/test_missed_deletions.py`, whose last test shows what is open and is expected to fail.
On real nodes, 200 jobs' text went within 2 s from a disk with no free byte, and within 6 s of a start on a nearly full one. Once there
was room, every node served all 320 kept jobs.

**Cost.** One new request between peers. A node that cannot follow sends it to each peer for each shard every 2 s.
If a job and its feedback are erased in different commits, its reports drop that label where its peers' still count it: 1 to 3 of 134 in those runs.

**Moved to the fault model.** Deletion must succeed while a minority is off, so nobody can say when that minority's disks forget, and a follower that cannot write is one.
Discarding its log would turn a full disk into a lost one. The expected failure is now `test_a_full_follower_serves_no_deleted_job_that_its_log_still_holds` in `tests/disk/test_small_disk.py`.
