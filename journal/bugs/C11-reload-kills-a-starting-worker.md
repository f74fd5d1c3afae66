# C11: a reload just after a start ended the node

**Found by** the independent tester of the operator's tools (a model).

**How it showed.** SIGHUP in a worker's first 0.17 s killed it, and so its node, in 5 of 5 starts.

**Cause.** The signal was ignored in a `preexec_fn`, after which libuv resets all signals.

**Fix.** Workers are started with `subprocess`, with SIGHUP and SIGTERM blocked until they have handlers. A
node that starts itself again does the same.

**Test.** `test_reloads_while_a_worker_starts_end_nothing` in `tests/runtime/test_signals.py`.

**Cost.** A thread for each worker, which waits for its end.
