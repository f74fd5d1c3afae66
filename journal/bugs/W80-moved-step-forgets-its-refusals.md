# W80: a step that changed executor spent its attempts on the same refusals

**Found by** the independent tester of the fixes to routing (a model), by reading.

**How it showed.** On a virtual clock, a job that moved after each failure failed, where one that stayed completed.
That held for rejections, unusable outputs, refusals for size and cuts.

**Cause.** The count of failures was replicated, but not what they had shown.

**Fix.** `RetrySpent` has a new field, `memo`, with the models that are ruled out, the search for a `max_tokens`,
and hashes of the servers that failed the step. The next router starts from it. A memo that would rule out every
model is ignored, since the step then had an output, which the move lost.

**Test.** `test_a_job_that_moves_after_each_failure_makes_the_attempts_that_it_would_have_made` in
`tests/executor/test_moving_jobs.py`, whose four cases failed before. The router's random events now include moves.

**Cost.** Each record of a failure grows by the memo. Records without one read as before.

**Options.** Keeping such jobs where they are, as for W70, does not help when their executor dies. Counting afresh
after a move would break the limit of 8 attempts.
