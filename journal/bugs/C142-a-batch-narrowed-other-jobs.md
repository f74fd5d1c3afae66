# C142: a batch made its tenant's other jobs run one item at a time

**Found by** an independent tester of the fixes (a model). No release had it.

**How it showed.** With 8,000 items queued for a busy model, a job sent 21 of its 64 items to an idle one in 20 s, and timed out.

**Cause.** C106's limit on branches was shared only by tenant. The first jobs took it all, and took back each branch that they freed.

**Fix.** A tenant has a share for each set of models. A job also leaves free a quarter of what it holds, so jobs with the same models even out as their steps commit.

Our first version told sets apart only by `models`. Another tester showed the same time-out with `min_model` and `max_model`, which now count too.

**Tests.** `tests/executor/test_wide_job_beside_other_batches.py` and `tests/executor/test_wide_job_beside_a_batch.py`.
