# L124: disks that one partition knows to be old lose the jobs of another

**Found by** the independent tester of the operator's tools (a model).

**How it showed.** Two disks of four were rolled back while a third node was off. The fourth had seen them later, but only in partition 1, since its other worker was paused. Partition 1 waited, and partition 0 denied acknowledged jobs.

**Cause.** `consensus/recovery.py` judged a disk for each partition alone, though a rollback strikes the whole folder. The fault is [outside the model](L11-losses-with-no-fix.md), but the guarantees say that a node which saw the disk later prevents the loss.

**Fix.** A partition that is recovering asks its node's others which disks they have found rolled back (`consensus/rollbacks.py`). While a voter is out of reach, it distrusts those too.
`spec/rollbacks.pml` holds in 308,705 states, and loses the entry without any one of these:

- The verdict covers the peers' disks as well as the node's own.
- A partition that relies on unchecked disks first waits until the others have heard its reporters.
- A node that doubts its own disk reports it as an empty one. That needs no new field between nodes.

**Cost.** With a voter away and too few nodes up, a worker that is hung or still opening delays its node's other partitions by up to 5 s. One that takes longer counts as out of reach, and its evidence is missed.

**Options.** Marking the sibling logs as damaged is simpler. But two nodes of three that each have one cut log would then wait for ever, with all in reach. Damage is not passed on at all, since it says nothing of other logs.

[L126](L126-a-disk-known-to-be-old-was-still-trusted.md) later removed the condition that a voter is out of reach, and most of the 5 s limit.

**What remains.** A machine that is resumed with its memory is up and not recovering, so each of its partitions must notice that alone. See [L11](L11-losses-with-no-fix.md).

**Tests.** `tests/contract/consensus/test_old_disks_seen_in_another_partition.py`, and `test_verdicts_on_disks.py`, which also has a false vouch and the sound cases.
