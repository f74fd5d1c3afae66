# W103: a follower that erased ahead differs from its peers after a restore

**Found by** an independent tester of the last fixes to stored data (a model), on real nodes. It came with the fix of C70.

**How it showed.** A follower's disk was full, and the other two nodes were backed up. A job was deleted, and the follower erased it.
The other two were then restored and vouched for, and the follower rejoined on its own disk. The job gave 200 at those and 404 at the
follower, with no warning. When the follower led, the job's key made a second job. If it was killed before the deletion, all gave 200.
It also showed by the manual's procedure, with a vouch for the follower's disk and one restored node. Four runs of four failed, and both controls passed.

**Cause.** Erasing ahead stores no deletion and claims no index. So nothing shows that the archive depends on an entry that the restore
gave up, and its coverage still claims the job's index.

**Fix.** None. It was found after the last change to the source.

**Options.** These were only reasoned.

- Keep the furthest term and index that were erased ahead in the catalog's state, and count them in `History.rows`. The node would then
  stay apart, as does any other that knows of a commit that was given up.
- Undo the fix of C70. But that leak takes only one full disk, while this also takes the loss of a majority, and touches only deleted jobs.

**Test.** `test_a_restore_that_gives_up_a_deletion_is_noticed_by_a_node_that_applied_it` in `tests/disk/test_missed_deletions.py`, which is
expected to fail.

**Cost.** None.

**Ended by** [`keelhaul recover`](../recover.md). One folder becomes the cluster, and every other node copies it from empty, so no two can differ. A vouch for a restored folder is refused.
The tests are now `test_a_vouch_is_refused_on_a_restored_or_empty_folder` and `test_old_machines_that_still_run_neither_join_it_nor_mislead_its_new_nodes` in `tests/contract/recover/test_recovering.py`.
