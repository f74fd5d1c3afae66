# C190: a wide job on a free model breaks off another partition's paid background steps

**Closed in 0.8.0** by [the one pool](../one-pool.md), in which partitions no longer split the servers. Its test now passes. The rest of this page describes 0.7.0.

**Found by** the independent tester of the fixes to slots (a model). 0.6.0 has it too.

**How it shows.** Twelve background items took 20 paid requests, though no normal step used that model. The budget held.

**Cause.** A wide job's partition asks for slots of every model, and a lender that is pressed for one model vacates all that it has lent.

**Tried, and undone.** Each still gave 20 requests.

- Making a loan urgent only for a model with normal steps. The loan of the free model is urgent, and that is enough.
- Asking only for models that have steps. Executors list their steps only once a loan is under way, so the first plea still asks for all. Waiting for that list would delay every wide job's loan.

What is left to try is to vacate by model, which needs a new field in `Hold`.

**Test.** `test_a_wide_job_breaks_off_no_paid_step_of_a_model_that_it_does_not_use` is an expected failure.
