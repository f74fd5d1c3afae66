# W194: with a bucket, a recovery can give one key two jobs

**Still open.**

**Found by** the independent tester of the operator's tools (a model), from what L75's entry admitted.

**How it showed.** After a `repartition` and a backup, a job was deleted and its key used again. Once the second job was only in the bucket, the first partition was recovered from that backup. Both jobs answered 200, and a repeat of the second's submit got 422.

**Cause.** `recover/reused_keys.py` sees no keys in stubs.

**What was considered.** Nothing was built, for lack of time. A stub has 44 bits of each key. With a million keys on each side, deleting on a match would destroy a sound job in about one recovery of 18.
Only the upload's index has the whole key, and `recover` has no access to the bucket. So it would have to leave the matches in the first checkpoint, for the leader to settle in the bucket before it answers for those keys.

**Test.** `tests/recover/test_one_key_two_jobs_with_a_bucket.py`, an expected failure.
