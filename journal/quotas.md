# Counting a tenant's tokens over the whole cluster

`tokens_per_minute` must be known everywhere within 5 s. Each process reports once a second to the first partition's leader, and gets back the batches that it lacks. Leaders refuse from their own copies, after the key's look-up, so a keyed repeat still finds its job.

| other options, neither of them built | why not |
| --- | --- |
| A token bucket | It lets a tenant use twice its quota in the first minute. |
| Committing the counts | It costs a log entry a second for figures that matter for one minute. |

**What failed.** The fail-over test let a job through once, after its tenant had been refused. By reading, the leader's own copy had a batch a second before the others did, and the leader was killed in that second.
A batch now causes refusals only once it is 1.5 s old, when every copy that is in touch has it. Tokens that no copy has heard of are still forgotten with their leader.

This design has been replaced by [the one ledger](one-ledger.md).
