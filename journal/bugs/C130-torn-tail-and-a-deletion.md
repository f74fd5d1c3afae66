# C130: a passing error stopped the cluster if a job had been deleted in the open segment

**Found by** the tester of the fixes to storage after 0.6.0 (a model). Never released.

**How it showed.** No node got ready, though each had all the text in a stray.

**Cause.** The first fix of L67 distrusted every blank before any damage, and the torn tail of a failed write counted. The sweep missed it, since its failed writes wrote nothing.

**Fix.** The stray's journal or index says which rows are in the damage. The sweep's failed writes now write half their bytes.

**Test.** `test_a_torn_tail_does_not_void_the_batch_of_a_deleted_row` in `tests/disk/test_replacing_before_discarding.py`.
