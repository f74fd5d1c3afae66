# J12: an overload of jobs with short time-outs was never refused

**Found by** the independent tester of running steps (a model).

**How it showed.** 400 of 400 timed out.

**Cause.** A job with no deadline could queue for 30 s, whatever its `timeout_s`.

**Fix.** It is also refused if it would not end by 80% of its time-out.

**Test.** `test_jobs_that_would_time_out_in_the_queue_are_refused` in `tests/routing/queueing/test_admission.py`.

**Cost.** None that was seen.
