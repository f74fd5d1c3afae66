# L51: in a cluster that was ever restored, one old disk forked every partition but the first

**Found by** the independent tester of the operator's tools (a model).

**How it showed.** A lone node with two partitions was restored once, grew to three, and booted on a disk from before the growth. A peer told it of
the three voters, yet its second partition led alone, denied jobs and acknowledged others.

**Cause.** The identity file has only the first partition's forks, so the others took its membership as of epoch 0. Their own logs were of a later
epoch, and so prevailed.

**Fix.** A partition stays recovering while its membership is two stages behind the first's, until a peer's greeting brings it up to date.
A vouched one takes the file's membership as its own, since no peer may be left to do so.

**Test.** `test_no_partition_of_a_once_restored_disk_leads_alone_after_a_growth_that_it_lacks` and
`test_a_second_restore_takes_backups_from_before_and_after_a_growth` in `tests/consensus/test_restored_clusters.py`. Both failed without the fix.

**Cost.** None measured.

**Options**, only reasoned. Always taking the file's membership under the log's forks is shorter. But the file may hold a change that a restore gave
up, and the partition would then announce it to the live cluster as of their own epoch. Holding it under no forks lets any peer that is a stage behind undo it.
