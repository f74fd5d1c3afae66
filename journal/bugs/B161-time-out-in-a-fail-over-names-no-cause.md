# B161: a job that timed out in a fail-over did not name the spent budget

**Found by** the independent tester who checked clients' records against the promises (a model). 0.6.0 has it too.

**How it showed.** With the leader paused, 4 of 24 jobs that waited for money said only that they had not ended in time. With no fault, all named the budget.

**Cause.** Executors report a job's obstacle, and it is not stored. A new leader fails overdue jobs before any executor has tried them.

**Fix.** If no executor has said anything of the job, the leader prices its first unfinished step, by the rule that refuses new jobs.

**That was too narrow.** Its test failed once in ten runs on crowded cores. An executor had taken the jobs, and reported them as queued for 1.5 s before it named the budget. The leader now also prices a job that was last heard to be queued with no obstacle.

**Not chosen.** Waiting for an executor's word would let it start a step, and spend money, after the time-out. Storing obstacles needs a new record.

**Limit.** Other obstacles, such as a server's last error, are known only to an executor, and no promise names them. [B176](B176-more-time-outs-name-no-budget.md) has graphs and background jobs.

**Tests.** `tests/contract/money/test_time_out_in_a_fail_over.py`, `test_only_the_next_step_of_an_accepted_job_waits_for_money` and `test_a_time_out_names_the_leaders_obstacle_only_for_a_job_that_never_got_a_slot`.
