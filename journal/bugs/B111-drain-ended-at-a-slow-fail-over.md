# B111: a stopping runner abandoned its steps in a slow fail-over

**Found by** the tester of steps.

**How it showed.** With `drain_s = 600`, a step of 20 s ran twice if the leader changed while its runner stopped.

**The cause.** The drain ended after 1.5 s without a leader, on the guess that any election is over by then.

**The fix.** That time counts only while the process has no links to a majority of the nodes either. So the last machines of a cluster that stops whole still exit quickly.

**The cost,** from the code and not measured: if a majority is in reach but elects nobody, a stop waits up to 20 s, within `drain_s`, until the executor drops its jobs.

**The test** is `tests/executor/test_drain_ends_at_a_slow_fail_over.py`.
