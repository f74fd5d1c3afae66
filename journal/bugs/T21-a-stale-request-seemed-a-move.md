# T21: the stories' checker took a woken executor's stale request for a moved step

**Found by** a developer (a model), in `sleepers` with seed 880204.

**How it showed.** A runner was paused 10 ms after a step's reply. A node took the job over and finished it. The runner woke 15 s later and asked for the next step, and `steps_survive_leaders` said that this had moved from the sound node.

**Cause.** The check took any later request from another machine for a move. But the guarantees let a paused executor start a request before it finds out, and its output is discarded.

**Fix.** A request is left out only if all of these hold:

- its sender was paused after the job was sent, and before the step's committed run began,
- it slept until after that run began, and sent the request within 1 s of waking, and
- the job shows another request's text as that step's output.

The runs before and after it are still compared with each other. The record that showed the bug now passes.

**No excuse for 503s.** `majority_serves` also reported the 503s of undecided sessions in an overload. It is right, since the guarantees make no such exception, so it is unchanged. That is [C187](C187-first-calls-wait-in-line.md).

**Test.** `tests/chaos/test_stale_requests.py` has the stale request, and nine near misses that are still reported.
