# W216: a missing index at the first start after a recovery gave a key two jobs (partly open)

**Found by** the independent tester of the fixes to stops and recovery (a model), in the fix of W194.

**How it showed.** In W194's case, the upload's index was absent at the first start, and was put back afterwards. Both jobs answered 200.

**Cause.** A missing index was taken for an upload that had gone with its jobs.

**Fix.** The keys are then read from the upload's parts, as the mender does.

**Still open.** The parts may be absent too, and come back later. That looks just like an upload that the old cluster let expire, which is usual when a backup is old, so refusing would stop most such recoveries.
The stub has only 44 bits of each key, and deleting on those can destroy a sound job.

**An attempt at that, undone.** We made the first start fail if nothing is left of an upload that may hold such a key. In the case `all` the node then did not start. It would do the same for an upload that has expired and never returns, and the only way on would be `recover --without-bucket`, which compares no upload at all, and so brings W194 back for the sound ones.
An upload's age cannot settle it, since deletions or a shorter `retention_s` can remove it early. What is left to try is to keep the doubt, and compare the keys when the upload returns. That needs new state on disk.

**A further case, also open.** The independent tester of upgrades (a model) took the index away and zeroed the last 20 bytes of the part, and put both back after the first start. Both jobs answered 200. The keys of the rows that cannot be read are passed over, though the part shows that some are lacking.

**An attempt at that, undone.** We made the first start fail if an upload has objects, is not known to be whole (`Remnant.names_all`), and has no mark of expiry (`expiry.is_marked`), which was meant to spare an expiry that was cut short. With the damage left in place, the node then exited at each of two starts, and the only way on was again `--without-bucket`.
By reading, `names_all` is also false for a sound upload that was remade after a deletion, once its index is damaged, so C175 would be back for those. A fix needs a way to give up one upload alone, or the kept doubt above.

**Tests.** `test_objects_that_are_put_back_give_no_key_two_jobs`. Its case `all` is an expected failure, and so is `test_a_lost_index_beside_a_damaged_part_gives_no_key_two_jobs`.
