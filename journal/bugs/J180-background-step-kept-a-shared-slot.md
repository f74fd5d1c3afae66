# J180: a background step in another process kept a shared slot from a normal job

**Found by** CI, where `test_another_partitions_background_step_gives_the_slot_up` failed once.

**How it showed.** A server had one slot for two partitions. A node was stopped while it ran a background step, 0.09 s after the second partition's first election. That partition's normal job then waited for the step to end.
Lowering `slots` to 1 on a node with two workers did it every time.

**Cause.** The fix of [J158](J158-one-request-blocks-all-shared-slots.md) had caused it. A process holds a request back when *any* of its executors has heard that another process fills the slot. But only the request's *own* leader asked that process to give way.
That leader hears nothing from a process in which its partition never held a slot, or has no executor.

**Fix.** The executor that has heard of the filled slot names in its status the servers that a normal request of its process waits for. Its leader then has the other process give way on those. A leader of 0.6.0 never says that a slot is filled elsewhere, so it is never told.

**Considered.** The old process could report every request from the moment that any of its executors loses its slots. That does nothing for a worker with no executor for the waiting partition.

**Our first version** sent only a flag, which set `Hold.give_way`. An independent tester (a model) showed that this broke off background steps on other models too, as in [C190](C190-wide-job-breaks-off-paid-steps.md). A wait in the step's own partition still does.

**Measured.** The test that CI ran passed 220 runs on crowded cores without the fix, since the stop must come within about 0.1 s of the election. A variant that stops the node without waiting for that election stalled in 16 of 100 runs before, with CI's logs, and in none of 100 with the first version and none of 60 with the last. Two more of the first 100 ended at a 503 that the variant did not retry.

**Tests.** `test_it_does_so_for_a_partition_that_never_had_a_slot_in_its_process` and `test_a_background_step_on_another_model_keeps_its_slot`.
