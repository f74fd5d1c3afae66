# C103: an overload of jobs that were bound to one model was admitted

**Found by** an independent tester of overload (a model), who also wrote the fix.

**How it showed.** With room for 711 jobs, over 1,300 were accepted, and at most 303 were on time.

**Cause.** Admission counted the steps that were queued before the job's deadline. In a lasting overload every step's turn is delayed, so most of the queue seemed to be behind the new job.

**Fix.** The new job's turn gets the same delay.

**Tests.** `tests/executor/test_overload_of_one_model.py`.
