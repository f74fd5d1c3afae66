# C141: sound parallel steps started two at a time

**Found by** an independent tester of the fixes (a model). No release had it.

**How it showed.** Fifteen pipelines with 4 s to a first token timed out at 20 s on eight idle servers. 0.6.0 took 4 s.

**Cause.** The attempt at [S105](S105-items-crash-the-pool.md) tried each distinct prompt before the rest, and only two at once.

**Fix.** We removed that gate.

**Test.** `tests/executor/test_parallel_steps_start_together.py`.
