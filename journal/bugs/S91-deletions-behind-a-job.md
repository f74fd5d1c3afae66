# S91: on full disks, deletions erased nothing

**Found by** the independent tester of stored state (a model).

**How it showed.** Ten deleted jobs were in every archive 30 s after their 204.

**Cause.** Deletions were stored in the log's order, behind jobs that did not fit.

**Fix.** When a store fails, the node erases what its committed deletions will.

**Test.** `tests/contract/disk/test_deletions_behind_a_job.py`.
