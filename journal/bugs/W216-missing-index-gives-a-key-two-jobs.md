# W216: a missing index at the first start after a recovery gave a key two jobs (partly open)

**Found by** the independent tester of the fixes to stops and recovery (a model), in the fix of W194.

**How it showed.** In W194's case, the upload's index was absent at the first start, and was put back afterwards. Both jobs answered 200.

**Cause.** A missing index was taken for an upload that had gone with its jobs.

**Fix.** The keys are then read from the upload's parts, as the mender does.

**Still open.** The parts may be absent too, and come back later. That looks just like an upload that the old cluster let expire, which is usual when a backup is old, so refusing would stop most such recoveries.
The stub has only 44 bits of each key, and deleting on those can destroy a sound job.

**Test.** `test_objects_that_are_put_back_give_no_key_two_jobs`. Its case `all` is an expected failure.
