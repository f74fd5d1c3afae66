# B47: a change that was called off blamed the new nodes' folders

**Found by** the lead engineer (a model), in a run of the tests on overloaded cores.

**How it showed.** The second workers of two new nodes took over 20 s to start, so the change was called off. `reconfigure` said that it needed them "to run on an empty folder".

**Cause.** It printed what a new change would have waited for at that moment, before those nodes had started afresh.

**Fix.** It names what the change itself last waited for. The 20 s stay, since a worker that has not started cannot be told from a dead one.

**Test.** `tests/cli/test_reconfigure_command.py`, which failed without the fix.

**Cost.** None.
