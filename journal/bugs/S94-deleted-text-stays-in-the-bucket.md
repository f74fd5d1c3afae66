# S94: deleted text stayed in the bucket

**Found by** the independent tester of the bucket (a model).

**How it showed.** It stayed after a move, after a lost log, and after the manual's way of leaving the bucket.

**Cause.** Only the log knew what was still to be erased, and forgot a row once any one place had erased it. Uploads went on with `local_s = inf`.

**Fix.** The patrol compares each upload's index with the deletions on disk, once after each start, move or mending, and erases what it finds. With `local_s = inf` nothing is uploaded.

A copy that takes a part before an erasure, and its index after it, is not noticed. So the manual still has a move wait for due erasures.

**Tests.** `tests/bucket/test_move_keeps_deleted_text.py`, `tests/contract/bucket/test_erasure_lost_with_the_log.py`, `tests/bucket/test_leaving_the_bucket.py`, `tests/bucket/test_only_copy.py`.
