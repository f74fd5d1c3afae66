# W19: a discarded attempt's late failure ended a job that had moved on

**Found by** the independent tester of late messages (a model).

**How it showed.** With a runner's orders 4 s late, 7 or 8 of 8 jobs failed for their first step, which they showed
as completed.

**Cause.** A failure named neither its step nor its hand-out, and the job had left the runner and come back before
the runner heard of either.

**Fix.** Outputs and setbacks repeat the number of their hand-out, and the leader ignores any other. A claim is
also refused while another executor's output is on its way through the log.

**Test.** `test_a_discarded_attempts_failure_does_not_fail_its_job` in `tests/leader/test_late_messages.py`.

**Cost.** A sound output from an earlier hand-out is now discarded too.

**Options.** Naming the step, as the design did, leaves a stale output acceptable after a restore (W17).
