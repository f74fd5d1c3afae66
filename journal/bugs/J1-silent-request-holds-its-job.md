# J1: a job with a silent request could not leave an executor without slots

**Found by** the first independent review of execution (a model).

**How it showed.** It stood still for minutes beside idle servers.

**Cause.** Only jobs with no open request were given back.

**Fix.** Those whose requests have all been silent for long are too (see J20).

**Test.** `test_a_job_whose_request_is_silent_leaves_an_executor_that_has_lost_its_slots` in
`tests/executor/test_moving_jobs.py`.

**Cost.** A step that was only thinking in silence starts again, once.
