# J45: an output that took over 2 s to cross a link detached its executor

**Found by** a developer or tester of the fixes to routing (a model), by reading, and left as a lead.

**How it showed.** An output that needed about 3.5 s to reach the leader was discarded, and its step ran again at the node. By reading, an executor
with no other beside it would send it again until the job timed out.

**Cause.** The leader heard only whole messages, and the statuses queued behind the output.

**Fix.** The bytes of a message that is still arriving count as a sign of life. An executor whose pings are 5 s late is still given up, but only
for another that reaches the servers and was not itself given up as late in the last minute.

**Test.** `test_an_output_that_takes_seconds_to_cross` in `tests/contract/runtime/test_distant_runners.py`, which failed without the fix, and
`test_of_two_runners_whose_outputs_take_9_s_to_cross_one_is_waited_for` in `tests/leader/test_late_messages.py`.

**Cost.** An executor behind a link that has all but stopped, in the middle of a message, keeps its jobs for 6 s and not 2 s.

**Options.** Waiting for any message that is arriving would let one trickling link hold every job up.
