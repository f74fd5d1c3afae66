# C79: waits at sound followers ended while a large job left the leader

**Found by** the independent tester of the core (a model), by reading.

**How it showed.** A job that took over 9 s to cross the leader's links ended a follower's wait with 503. It was a
regression of C54's fix, and was never released.

**Cause.** A follower took itself to be behind when nothing was being committed at all.

**Fix.** It does not give up while it is level with a quorum whose round trips are short. A read that times out after
the job's end is known is still final. The first version dropped that too, and a chat behind one slow link took 15 s
again.

**Test.** `test_a_wait_outlasts_a_large_job_that_is_slow_to_leave_the_leader` in
`tests/operations/test_chat_at_a_lagging_node.py` failed before the fix.

**Cost.** None.
