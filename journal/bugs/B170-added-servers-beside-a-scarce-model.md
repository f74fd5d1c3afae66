# B170: beside a scarce model, adding servers to another overfills one

**Closed in 0.8.0** by [the one pool](../one-pool.md), in which partitions no longer split the servers. Its test now passes. The rest of this page describes 0.7.0.

**Found by** the independent tester of the fixes to slots (a model). It is what remains of B154, and 0.6.0 has it too.

**How it shows.** One model has fewer slots than there are partitions, and another goes from seven servers to nine. One of those then holds 8 requests on 6 slots, until they end.

**Cause.** With a scarce model all partitions run in one process, and exchange no pleas. But that process limits only the scarce model's servers.

**A fix that we undid.** While any model was scarce, `SharedSlots` held every server to its slots. That ended the overfill. But a router takes a request that waits there for a silent one, so sound servers were called failing ([J183](J183-held-back-requests-blamed-a-server.md)), and a normal job timed out behind background steps ([J182](J182-lowered-slots-kept-background-steps.md)). Both are worse than an overfill that ends by itself.
After that change of servers, 40 short jobs also took 7.4 to 9.3 s, against 4.9 to 7.3 s on overfilled servers (three runs each, on crowded cores).

**What a fix needs.** The router must see the slot as occupied, so that it picks another server. Pleas would do that, but would count the scarce servers' requests twice, as in [J170](J170-long-steps-block-other-partitions.md).

**Test.** `test_added_servers_overfill_none_beside_a_scarce_model` is an expected failure.
