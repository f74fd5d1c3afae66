# C12: SIGTERM to one worker left the node half stopped

**Found by** the first independent review of execution (a model).

**How it showed.** The node neither exited nor became ready again.

**Cause.** The worker waited at a barrier for the others, which had not been told. No barrier had a deadline.

**Fix.** A worker passes the signal to worker 0. Each barrier has a deadline, a worker that is late is killed,
and a timer ends the process 29 s after the stop began, with an error in the log. To the peers that last is a
crash.

**Test.** `test_sigterm_to_one_worker_stops_the_whole_node`, `test_a_worker_that_hangs_holds_up_no_exit` in
`tests/runtime/test_signals.py`.

**Cost.** None.
