# L124: disks that one partition knows to be old lose the jobs of another

**Still open.**

**Found by** the independent tester of the operator's tools (a model).

**How it showed.** Two disks of four were rolled back while a third node was off. The fourth had seen them later, but only in partition 1, since its other worker was paused. Partition 1 waited, and partition 0 denied acknowledged jobs.

**Cause.** `consensus/recovery.py` judges a disk for each partition alone, though a rollback strikes the whole folder. The fault is [outside the model](L11-losses-with-no-fix.md), but the guarantees say that a node which saw the disk later prevents the loss.

**Not attempted,** for lack of time. Passing the verdict between a node's workers is not enough, since one may finish recovering before another has heard. No partition could go by recovering reporters until all its siblings had listened, and each report would have to carry the verdict.
That changes the rule of recovery and a message, so it needs `spec/restarts.pml` with two partitions first. It must also not make one damaged log, or one hung worker, hold up a node's other partitions.

**Test.** `tests/consensus/test_old_disks_seen_in_another_partition.py`, an expected failure.
