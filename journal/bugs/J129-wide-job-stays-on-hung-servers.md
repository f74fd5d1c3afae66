# J129: a wide job stayed on its hung servers

**Found by** an independent tester (a model).

**How it showed.** Its five servers hung, and it timed out beside eleven idle ones.

**Cause.** Past five servers it waited for one to return, which a hung one may never do. Second attempts were also packed onto servers where the job's other items were silent.

**Fix.** If all that it began on hang, it tries one more. Second attempts are not packed beside silent items. A job that itself hangs five at once now costs six.

**Tests.** `tests/routing/test_sound_jobs_are_not_blamed.py`, and `test_a_wide_job_leaves_servers_that_all_hang` in `tests/routing/attempts/test_sound_steps_find_servers.py`.
