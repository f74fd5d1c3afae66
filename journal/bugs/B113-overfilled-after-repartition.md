# B113: after a `repartition`, a server got more requests than its slots

**Found by** an independent tester (a model).

**How it showed.** A server with 16 slots had 23 requests after a restart. One with 3 slots had 4 after a growth to four partitions.

**Cause.** There were two. Each side of a loan kept its own idea of the share, and a restart made them differ. And when a model came to have fewer slots than partitions, a machine's first worker started executors only for the added partitions.

**Fix.** A partition uses only slots that were granted: see [one kind of loan](../one-kind-of-loan.md). The first worker starts the executors that it lacks, after a growth or a change of settings, and dials the nodes again to say so.

**Tests.** `test_restart_after_a_growth_overfills.py`, `test_scarce_slots_after_growth.py` and `test_repartition_overfills.py`, in `tests/executor`.

**Second fix.** A step that was running at the moment of the growth was not waited for: a server with 2 slots ran 4 requests. A parent that asked for a loan did name such requests, but only to its heirs, and not at all where partitions share slots.
Now every partition tells every other after a growth. Slots that a partition has gained count as occupied until all the earlier ones have said, since a slot can also pass from one earlier partition to another.

**Tests of that.** `test_no_slot_is_used_twice_in_a_growth` in `tests/leader/test_lending.py`, and `test_the_slots_of_running_steps_are_not_used_twice`.

**Cost.** A new partition's first steps wait for those messages, and then for the running steps to end. An earlier partition that is silent is waited for 8 s, as a borrower is.
