# C140: a job hung when two of its parallel steps were lost

**Found by** an independent tester of the fixes (a model). No release had it.

**How it showed.** Two of eight servers were away for 3 s. One step was never sent again, and the job timed out beside an idle pool.

**Cause.** The attempt at [S105](S105-items-crash-the-pool.md) sent two steps ahead. If both were lost, the second waited for its own first token.

**Fix.** We removed that gate.

**Test.** `tests/executor/test_two_parallel_steps_are_lost.py`.
