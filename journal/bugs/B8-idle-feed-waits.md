# B8: 8,000 idle waits on the feed took a whole core

**Found by** a model that read the project's own journal, docs and tests.

**How it showed.** It was seen once. After a first fix, 8,000 waits took 0.29 of a core with one partition. With
four in one process they took 0.85 to 0.89, another job took 1.6 to 2.1 s, and the last reader had it after 5.2 to
7.5 s (two runs).

**Cause.** Each polled four times a second, and each poll takes a read index in every partition.

**Fix.** They wake less often as they grow in number. One that wakes does not look if another reader of its tenant,
which was at the end before its own last look, has just found nothing. No cursor or page is shared, so this cannot
lose or repeat a job. With four partitions, two runs then took 0.41 and 0.46 of a core, the other job 0.01 s, and
the last reader 4.0 and 4.7 s. The machine was busy.

**Test.** `test_a_crowd_of_idle_feed_readers_polls_less_often` and
`test_idle_feed_readers_share_their_looks_and_miss_no_job` in `tests/api/test_shared_limits.py`. The second failed
before the second fix.

**Cost.** A job may reach a reader 0.25 s later if others of its tenant wait too, and up to about 3.5 s late if
thousands do.

**Tried.** Counting an empty page as fresh from when its look began gained nothing (0.84), since under that load a
look outlasted its freshness. Sharing whole pages was dropped unbuilt: it would send thousands of replies in one
turn of the loop. What the remaining CPU goes to was not traced.
