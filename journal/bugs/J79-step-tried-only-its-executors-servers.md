# J79: a step gave up with most servers untried

**Found by** an independent tester (a model).

**How it showed.** With four runners it got three attempts, and in a planned stop two.

**Cause.** The servers that its executor held were taken for all of the model's.

**Fix.** A step gets one more try for each server that is held elsewhere. An executor with none of a model's slots does not rule it out for one server's limits. If all the held servers break the step off, those that fail a control request too are `failing`, and the leader deals out others.

**Tests.** `tests/executor/test_runners_try_only_their_own_servers.py`, `tests/executor/test_stop_fails_a_step_that_has_servers_left.py` and `tests/routing/attempts/test_sound_steps_find_servers.py`.

**Limit.** The further tries go to the held servers. If those all reject a request with a 4xx and only another executor's would take it, the job still fails. `test_a_job_that_all_its_runners_servers_reject_goes_to_others` shows it, and is marked as open. A fix must move the job, which was not attempted. Marking the servers `failing` instead would let one bad request take them from everyone.
