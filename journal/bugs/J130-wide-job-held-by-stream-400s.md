# J130: a 400 in a stream held a wide job for 6 s

**Found by** an independent tester (a model).

**How it showed.** One model rejected all ten items in its streams. They took 7.2 s to finish on the other, where they had taken 1.1 s.

**Cause.** Such a 400 may be an engine's death (S101), so five servers were in doubt, which is a job's limit.

**Fix.** If those are all of one model, the job may try a server of another.

**Tests.** `tests/routing/test_sound_jobs_are_not_blamed.py`, and `test_a_wide_job_leaves_a_model_that_fails_it` in `tests/routing/attempts/test_sound_steps_find_servers.py`.
