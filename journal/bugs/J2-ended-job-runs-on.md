# J2: a job that ended during a change of leader kept its request running

**Found by** the first independent review of execution (a model), and the independent checkers of the record of
every promise (models).

**How it showed.** 100 of 200 cancelled jobs' requests ran on, and the jobs stayed in their executor.

**Cause.** A job whose failure was proposed but not committed could still be claimed, and nothing told the claimant
of the commit.

**Fix.** Such a claim is dropped, and every committed failure is told to the job's executor.

**Test.** `test_a_job_that_is_cancelled_as_its_executor_attaches_is_dropped` and the test after it in
`tests/leader/test_late_messages.py`.

**Cost.** None that was seen.
