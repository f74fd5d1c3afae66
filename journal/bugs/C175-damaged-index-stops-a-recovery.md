# C175: one damaged index kept a recovered cluster from starting

**Found by** the independent tester of the fixes to stops and recovery (a model). It came with the fix of W194.

**How it showed.** After one bit of an upload's index was flipped, the recovered node exited at every start. `mend-bucket` needs a running node.

**Cause.** The first start read keys only from indexes, and took damage for an outage of the bucket.

**Fix.** It reads the keys from the parts instead. An object that cannot be read at all still stops the start, since that error may pass.

**Test.** `test_a_damaged_index_does_not_stop_a_recovered_cluster`.
