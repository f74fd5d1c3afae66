# B110: a planned stop redid steps that were silent, or waited for a judge

**Found by** the tester of steps. The silent case was the known issue G27.

**How it showed.** With `drain_s = 600`, a step that sent nothing for 30 s ran twice. So did a finished step whose judge was busy.

**The cause.** Two timers decided that a job could move without losing work. An executor with no slots took a silent request for lost, and it kept a job with an uncommitted output for only 2 s.

**The fix.** In a planned stop, only the router gives up a silent request. `Task.has_output` replaces the second timer, so a job stays while its step has an output.
A stopping executor starts no request, so `Router.commit_held` commits each output whose grade or second attempt has yet to begin.

**The cost,** from the code and not measured: a request that really hangs holds a stop until `drain_s` ends or the router gives it up, after 120 to 300 s, or after a pause of 30 s on a server of one slot ([T23](T23-a-pause-as-long-as-the-limit.md)).

**The tests** are `tests/executor/test_drain_redoes_silent_steps.py` and `tests/executor/test_stop_drops_an_output_held_for_a_judge.py`.
