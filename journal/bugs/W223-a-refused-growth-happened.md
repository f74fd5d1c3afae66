# W223: a growth was refused with "Nothing was changed", and then happened

**Found by** the independent tester of old disks (a model), in the fix for [C170](C170-a-repartition-that-was-asked-for-slowly-never-began.md).

**How it showed.** Three nodes had syncs of 1.5 s, and a follower died between a growth's proposal and its commit. The request got 409 in 4 runs of 4, and the cluster then had two partitions.

**Cause.** The room check went on after it had proposed the entry, since the membership moves only at the commit. Its next round found a node down, and refused the very request that had made the order.

**Fix.** While the log holds a later membership than the committed one, `membership/coordinator.py` checks nothing and answers that the change is under way.

**The same mistake elsewhere.** A repeated `reconfigure` was refused in that window if a node of the new membership had gone. It is now told to wait. `finalize` already looked at the log.

**Tests.** In `tests/membership`: `test_refused_growth.py` on real nodes, and `test_refusals_beside_an_order.py` for `reconfigure`.
