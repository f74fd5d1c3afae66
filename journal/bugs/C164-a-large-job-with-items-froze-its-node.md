# C164: a large job with items froze its node

**Found by** an independent tester of the fixes of overload (a model).

**How it showed.** A job of 4 MB with ten steps of 256 items was not done after 30 s, and `/healthz` was silent for 3 s. On 0.6.0 it took 2.8 s.

**Cause.** C160's fix sized the prompt of every unstarted item at every commit. The job's own limit on branches was applied only afterwards, and let one start.

**Fix.** `Branching.widen` applies that limit first. The job took 3.5 s, in a single run.

**Tests.** `test_large_job_with_items_stalls_its_node.py` and `test_branching.py` in `tests/executor`.
