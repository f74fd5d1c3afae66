# W70: background jobs failed as too long while a model had room

**Found by** the independent tester of the fixes to routing (a model).

**How it showed.** 82 of 100, while that model was busy. The fix of J4 had caused it.

**Cause.** A job that was given back kept its count of failures, but not the servers that had refused it, and spent
the rest there.

**Fix.** It is given back only if every server that has failed it is out of service.

**Test.** `test_a_job_that_only_a_busy_model_can_do_keeps_its_attempts_for_it` in
`tests/leader/test_background_queue.py`.

**Cost.** Such jobs stay with their executor (see J23).
