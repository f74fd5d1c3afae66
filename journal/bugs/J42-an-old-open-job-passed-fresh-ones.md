# J42: an append to an old open job passed jobs that were due sooner

**Found by** the independent tester of running steps (a model), by reading.

**How it showed.** With one slot, a step due in 60 s, of a job that was 200 s old, ran before a new job that was due in 50 s.

**Cause.** The router took the job's age for a part of its deadline, and a job takes its turn a tenth of its deadline early.

**Fix.** The router counts the deadline from the last append.

**Test.** `test_an_append_to_an_old_job_waits_behind_a_job_that_is_due_sooner` in `tests/executor/test_moving_jobs.py`. It failed before the fix.

**Cost.** None that was seen.
