# W194: with a bucket, a recovery can give one key two jobs

**Found by** the independent tester of the operator's tools (a model), from what L75's entry admitted.

**How it showed.** After a `repartition` and a backup, a job was deleted and its key used again. Once the second job was only in the bucket, the first partition was recovered from that backup. Both jobs answered 200, and a repeat of the second's submit got 422.

**Cause.** `recover/reused_keys.py` sees no keys in stubs.

**Fix.** `recover` finds the uploads whose stubs match a key of an earlier partition. If there are any, it leaves its note in place, and the node's first start reads their indexes and makes the deletions before it opens a port.

| option | why not, or why |
| --- | --- |
| Delete on a match in the stub | It has 44 bits of each key. With a million keys on each side, that would destroy a sound job in about one recovery of 18. |
| Give `recover` the node's file | The documented command has none, and would have to be refused. |
| Have the leader settle the matches while it serves | Reads, lists, the feed and repeats would each have to hold those keys back. |
| **Finish at the first start** | Chosen. It has the file, and nobody has yet seen the log. |

A first job may be in a stub too, and not erased there, as in a cluster that has not adopted its bucket. Two stubs always match on their tags and tenants, so then every later upload is read.

**Cost.** Such a start needs the bucket, and reads one index for each upload in doubt. That was not timed on a large bucket. `recover --without-bucket` skips it if the bucket's jobs are gone.

**Test.** `tests/recover/test_one_key_two_jobs_with_a_bucket.py`.
