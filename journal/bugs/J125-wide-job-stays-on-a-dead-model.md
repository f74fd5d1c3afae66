# J125: a wide job timed out beside an idle model

**Found by** an independent tester (a model).

**How it showed.** All eight servers of its model were killed, and none of its items went to the other model.

**Cause.** The fix of S105 looked for an outage only in the model that the job wanted to go to.

**Fix.** It also looks in the models that lost the job's requests. A job whose model has no server left may try another's.

**Tests.** `tests/routing/test_sound_jobs_are_not_blamed.py`, and `test_a_wide_job_leaves_a_model_that_fails_it` in `tests/routing/attempts/test_sound_steps_find_servers.py`.
