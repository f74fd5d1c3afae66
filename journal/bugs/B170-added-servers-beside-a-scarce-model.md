# B170: beside a scarce model, adding servers to another overfills one (open)

**Found by** the independent tester of the fixes to slots (a model). It is what remains of B154, and 0.6.0 has it too.

**How it shows.** One model has fewer slots than there are partitions, and another goes from seven servers to nine. One of those then holds 8 requests on 6 slots, until they end.

**Cause.** With a scarce model all partitions run in one process, and exchange no pleas. But that process limits only the scarce model's servers.

**Why it is open.** No fix was tried. Pleas would count the scarce servers' requests twice, as in [J170](J170-long-steps-block-other-partitions.md). `SharedSlots` could hold every server to its slots.

**Test.** `test_added_servers_overfill_none_beside_a_scarce_model` is an expected failure.
