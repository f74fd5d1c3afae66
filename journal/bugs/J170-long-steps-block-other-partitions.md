# J170: one partition's long steps blocked every other partition's slots

**Closed in 0.8.0** by [the one pool](../one-pool.md), in which partitions no longer split the servers. Its test of a growth now passes. The rest of this page describes 0.7.0.

**Found by** the independent tester of the fixes to slots (a model).

**How it showed.** One server had 16 slots, and the first of four partitions ran four steps of 100 s. After an `apply`, the others' short jobs timed out beside 12 idle slots.
That came with the fix of B154. On 0.6.0 a wide job, a recalled loan or a planned stop could do the same.

**Cause.** A plea lists all of the borrower's requests on slots that it no longer holds. Each lender took those for its own slots whenever it opened a lease, so four requests counted 16 times.

**Fix.** A lender does that only for a borrower that it has yet to hear from in its term, or whose lease has expired. For any other, its leases already show what is filled.

**Cost.** After `slots` is lowered, a server can stay over the new number until the steps that were running end, as on 0.6.0.

**Still open.** All last only until the long steps end.

- A lender that is newly elected, as in a planned stop, cannot tell whose slots a borrower fills. One of the tester's three jobs still timed out there. A plea would have to name the lender of each slot.
- After a `repartition` that leaves a model fewer slots than partitions, each new partition counts its parent's step against its one slot. 0.6.0 ran those jobs, and overfilled the server (B113).
  We kept the wait, since without the parent's whole count no heir can know that a slot is free.
- After an `apply` that ends such a scarcity, a step that stays behind in another process counts against every partition ([J181](J181-raised-slots-stayed-idle.md)).

**Tests.** `tests/executor/test_long_steps_of_another_partition.py`. The growth is an expected failure.
Without the fix the other four fail, but that of the recalled loan did so in only 2 of 5 runs. `test_requests_on_recalled_slots_do_not_count_against_a_partition_that_lent_none` always does.
