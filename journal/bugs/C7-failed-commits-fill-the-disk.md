# C7: failed commits appended their backlog again each second

**Found by** the first independent review of durability (a model).

**How it showed.** While syncs of the catalog failed, a node's files grew with the square of the time.

**Cause.** A failed commit may be on the disk after all, so its rows were left and the next try wrote after them.

**Fix.** An empty commit must first succeed. That takes the place of the one in doubt, whose rows are then cut off.

**Test.** `test_commits_that_fail_again_and_again_take_no_more_room` in `tests/contract/disk/test_read_errors.py`.

**Cost.** One more commit after a failure.
