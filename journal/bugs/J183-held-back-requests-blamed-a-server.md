# J183: a sound server was called failing for requests that it never got

**Found by** the independent tester of the last fixes to slots (a model). 0.6.0 does not have it.

**How it showed.** Beside a model with fewer slots than partitions, another went from one server of 16 slots to two of 4, while four long steps ran. The status then said that the first server was failing, and some short jobs took 3.5 s, not 0.4 s.

**Cause.** The fix of [B170](B170-added-servers-beside-a-scarce-model.md) held that model's requests back in `SharedSlots`. A router times such a request as if it had been sent.

**Fix.** We undid B170's fix. The router still times a request that waits for a server with fewer slots than partitions. We did not try whether that can blame one.

**Test.** `test_a_server_whose_slots_are_lowered_beside_a_scarce_model_is_not_blamed`. With B170's fix in place it failed in 2 of 6 runs on crowded cores, and the tester's version in 3 of 3. Without it, it passed all 11.
