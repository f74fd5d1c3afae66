# J152: a planned stop held a job whose request hung, until it timed out

**Found by** the tester who played the operator on call. B110 caused it.

**How it showed.** A request fell silent in mid-answer, and its executor got SIGTERM, with `drain_s = 600`. The job timed out after 60 s beside two idle servers. On 0.6.0 it took 9.5 s.

**The cause.** B110 left silent requests to the router, which has no slot for a second attempt in a stop, and closes the first only after 120 to 300 s.

**The fix.** `starting_over.beats_waiting` decides whether a stalled request is ended so that its job can move. The pool must have another slot for the step, and the job time to use it. Then one of these must hold:

- Its server is down, and it has been silent for 8 s.
- It has sent text, and has been silent for 8 s and for as long as it had run before.
- It is the last moment at which the job can meet its time-out, or its deadline. The deadline counts only if the time-out leaves room for a much longer silence.

The tester's job now takes 9.7 s. One on a frozen server takes 14.0 s, as on 0.6.0, where it took 39.7 s. Each was run once.

| Other option | Why not |
|---|---|
| The fixed 8 s and 20 s of 0.6.0 | They redo every step that thinks for 20 s, which is B110. |
| A second attempt elsewhere, while the first stays open | It alone would lose nothing. But a leader takes outputs only from a job's one executor, and that rule is what keeps a live stream to one text. |

**The cost.** A request that hangs before its first token cannot be told from one that thinks. It waits for that last moment, or for the router's 300 s.
One that really thinks until then is ended too, though it might just have finished in time.

**The test** is `tests/executor/test_stop_with_a_silent_request.py`.
