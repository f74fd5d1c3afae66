# J4: one model's outage stopped every tenant's background jobs

**Found by** the first independent review of execution (a model).

**How it showed.** None ran on the idle model.

**Cause.** An executor never gave back a job that had met a failure, so those filled its window.

**Fix.** It gives them back too when nothing flows, if the servers that failed them are out of service (see W70).

**Test.** `test_jobs_that_failed_on_a_model_that_is_out_do_not_keep_others_from_an_idle_one` in
`tests/leader/test_background_queue.py`.

**Cost.** Such a step may try one of those servers again.
