# B150: deletions filled a full follower's disk

**Found by** an independent tester of the fixes (a model).

**How it showed.** A follower with no room to follow had 600 KiB free. After 4,000 deletions it had none.

**Cause.** The fix of W142 saved each deleted job's figures when erasing ahead of the log, also for jobs that the node never had.

**Fix.** Only rows within the archive's range are noted ahead. The others come with their pages.

**Test.** `tests/contract/disk/test_deletions_on_a_full_follower.py`.
