# S90: an index that was made again listed a deleted job

**Found by** the independent tester of stored state (a model).

**How it showed.** After a lost erasure and a damaged index, one node had the job in lists and the feed.

**Cause.** Only a start redid deletions.

**Fix.** So does each repair, in the same call, which also erases the text. A list that runs between the two steps of that call can still see the job.

**Test.** `tests/contract/disk/test_rebuild_revives_deleted.py`, `tests/disk/test_replacing_before_discarding.py`.
