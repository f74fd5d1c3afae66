# L77: an erasure wrote a bad read over another job

**Found by** the independent tester of the bucket (a model).

**How it showed.** One bit of one reply was wrong while a neighbour was erased. One of four other jobs answered 503 for good.

**Cause.** The part was written back unchecked, and not read back.

**Fix.** Every row that stays must pass its check, or nothing is written and the upload is looked at in full. Each replacement is read back, and written again from memory if it differs. Going on when two reads agree was rejected, since a faulty cache gives the same wrong bytes twice. So an erasure beside a damaged row waits for the upload to be mended.

**Tests.** `tests/contract/bucket/test_erasure_writes_back_a_bad_read.py`, `tests/bucket/test_only_copy.py`.
