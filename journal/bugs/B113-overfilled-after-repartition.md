# B113: after a `repartition`, a server got more requests than its slots

**Found by** an independent tester (a model).

**How it showed.** A server with 16 slots had 23 requests after a restart. One with 3 slots had 4 after a growth to four partitions.

**Cause.** There were two. Each side of a loan kept its own idea of the share, and a restart made them differ. And when a model came to have fewer slots than partitions, a machine's first worker started executors only for the added partitions.

**Fix.** A partition uses only slots that were granted: see [one kind of loan](../one-kind-of-loan.md). The first worker starts the executors that it lacks, after a growth or a change of settings, and dials the nodes again to say so.

**Tests.** `test_loan_returns_after_restart.py`, `test_scarce_slots_after_growth.py` and `test_repartition_overfills.py`, in `tests/executor`.

**Limit.** A step that is running at the moment of the growth is still not waited for, so its slot may be used twice until it ends.
