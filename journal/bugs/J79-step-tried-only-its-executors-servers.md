# J79: a step gave up with most servers untried

**Closed in 0.8.0** by [the one pool](../one-pool.md), in which partitions no longer split the servers. Its test of the limit now passes. The rest of this page describes 0.7.0.

**Found by** an independent tester (a model).

**How it showed.** With four runners it got three attempts, and in a planned stop two.

**Cause.** The servers that its executor held were taken for all of the model's.

**Fix.** A step gets one more try for each server that is held elsewhere. An executor with none of a model's slots does not rule it out for one server's limits. If all the held servers break the step off, those that fail a control request too are `failing`, and the leader deals out others.

**Tests.** `tests/executor/test_runners_try_only_their_own_servers.py`, `tests/executor/test_stop_fails_a_step_that_has_servers_left.py` and `tests/routing/attempts/test_sound_steps_find_servers.py`.

**Second fix.** The further tries went to the held servers, so a job still failed if those all rejected it. Now the executor names the servers that the step has tried, and the leader trades one of its slots for one on another server. Moving the job would redo its parallel steps. Marking the servers `failing` would let one bad request take them from everyone.

**Limit.** The step did not wait for the trade until J148. Servers on which only another partition has slots are still not tried. `test_a_job_that_all_its_partitions_servers_reject_goes_to_others` shows that, and is marked as open.
