# B161: a job that times out in a fail-over does not name the spent budget (open)

**Found by** the independent tester who checked clients' records against the promises (a model). 0.6.0 has it too.

**How it shows.** With the leader paused, 4 of 24 jobs that waited for money said only that they had not ended in time. With no fault, all named the budget.

**Cause.** By reading: executors report a job's obstacle, and it is not stored. A new leader fails overdue jobs before any executor has tried them.

**Why it is open.** No fix was tried. The leader could name the budget itself, if the step allows only paid models that lack its worst case.

**Test.** `tests/money/test_time_out_in_a_fail_over.py` is an expected failure.
