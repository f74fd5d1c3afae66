# J181: after `apply` raised a scarce model's slots, some stayed idle

**Found by** the independent tester of the operator's tools (a model).

**How it showed.** One server had one slot for two partitions, a long step ran, and others waited. After `slots` went to 4, one worker filled 3 of them. Three workers filled 1 for 15 s, and then 3.

**Cause.** The other partition's request waited in `SharedSlots`, which looked at its queue only when a request ended. So the request kept its router's slot, and was never sent.

**Fix.** New settings update each server's limit there, and start the requests that now fit. One worker then fills all 4. Three fill 3 at once, or 2 if the waiting request starts before its job moves (6 of 30 runs).

**What remains** is [J170](J170-long-steps-block-other-partitions.md). When the jobs move to another process, each step that stays behind counts against both partitions' new slots until it ends.

**Test.** `test_slots_that_a_scarce_model_gains_are_used_beside_a_long_step`. With three workers it is an expected failure.
