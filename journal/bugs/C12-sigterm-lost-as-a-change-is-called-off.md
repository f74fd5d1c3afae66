# C12: SIGTERM was lost on a node whose change had just been called off

**Found by** the independent tester of the operator's tools (a model).

**How it showed.** The node drained, started itself afresh, and still ran 32 s later.

**Cause.** One event stood for both kinds of stop.

**Fix.** A signal cancels the wish to start again.

**Test.** `test_a_node_whose_change_was_just_called_off_obeys_sigterm` in `tests/runtime/test_signals.py`.

**Cost.** None.
