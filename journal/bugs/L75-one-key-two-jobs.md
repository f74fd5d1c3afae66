# L75: after a `repartition`, one backup gave a key two jobs

**Found by** reading the project's own caveats, and then shown by an independent tester (a model).

**How it showed.** Jobs were deleted and their keys used again during a backup. After the recovery, 17 of 20 keys had two jobs.

**Cause.** The key's old partition was copied before the deletion, and its new one after the next submit.

**Fix.** `recover` finishes the later partitions first. If one has any trace of a key, the job in an earlier one is deleted again, with its verdict. Copying in the other order would not have helped backups that exist.

A successor that is only in the bucket was not seen, which was [W194](W194-one-key-two-jobs-with-a-bucket.md).

**Tests.** `tests/contract/recover/test_one_key_two_jobs.py`, `tests/recover/test_made_folders.py`.
