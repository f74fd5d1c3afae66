# J81: an executor that could not report kept its slots (partly open)

**Found by** an independent tester of the core (a model).

**How it showed.** Beside a paused worker or after a partial cut, a paid model's jobs did not start, and quotas lapsed. A runner whose links were 3 s late got no money either.

**Cause.** Reports found the first partition's leader only through the process's own node. A report was also given up after 2.5 s, while an executor keeps its slots until it is 5 s late.

**Fix.** While its own node is silent or refuses everything, a process reports as a runner would. It waits twice as long as its last report took, from 2.5 s to 8 s.

**Still open.** A node that leads the first partition, and has another worker paused, cannot be removed. The coordinator asks its own node's copies for their progress. Asking others changes the membership protocol, which needs the Spin model first. That was not tried.

**Tests.** In `tests/money`: `test_paused_worker.py`, where the removal is an expected failure, `test_half_cut_holder.py` and `test_late_runner_gets_no_money.py`.
