# J44: a far runner lost its running steps at each change of leader

**Found by** a developer or tester of the fixes to routing (a model), by reading, and left as a lead.

**How it showed.** With a runner 0.8 s from the nodes each way, a step that was running when the leader was killed was requested a second time.

**Cause.** A new leader waited 1 s for claims, which is less than that round trip.

**Fix.** It waits up to 5 s, the longest round trip that an executor may have, but only while it has jobs, some slots are unclaimed, and a runner that has
yet to answer has been heard on its link in the last 2 s.

**Test.** `test_through_a_change_of_leader` in `tests/contract/runtime/test_distant_runners.py`, which failed without the fix. The bounds are in `tests/leader/test_late_messages.py`.

**Cost.** If a holder dies with the leader, its jobs wait for the farthest live runner's answer.

**Options.** A longer wait for all would slow every fail-over from a paused leader, whose link stays open. Waiting for far nodes too would leave
the slots with a node that has just lost the lead for being slow, so a node over 1 s away still loses its steps.

**What went wrong on the way.** The test first passed on the old source, since the relay's lag had not grown yet.
