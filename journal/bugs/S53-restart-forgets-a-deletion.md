# S53: after a restart, a deleted job's text stayed in a damaged copy

**Found by** the independent tester of the operator's tools and stored state (a model).

**How it showed.** A lone node with a gap deleted a job and restarted. The copy stayed after the gap was filled.

**Cause.** The copy goes only once the node is whole, and the deletion was remembered only in memory.

**Fix.** It leaves an empty file in the copy.

**Test.** `test_a_deletion_still_counts_against_such_a_copy_after_a_restart` in `tests/disk/test_salvage.py`, which
failed before.

**Cost.** None.
