# W197: a session lost its deadline if a node died between its first job's commit and its own

**Found by** an independent tester (a model), in the fix of W141.

**How it showed.** The call's node died and the repeat came 11 s later, or the leader died and 100 other sessions began before the repeat. The repeat got its job, and the next call had no deadline (21 of 25, in the second case).

**Cause.** After 10 s the home took an unreported call for one with no deadline. And a repeat relied on the search of jobs, which is rationed.

**Fix.** Whenever the home has no deadline, a repeat reads its own job's, which is not rationed. The home also remembers an offer that was never reported, so a later call searches even with no repeat.
We did not let a lapsed offer become the deadline, since its call may have been refused. Our first try still lost the deadline after 5 minutes, when the home took the session for idle while its job ran.

**Limits.** With no repeat there is only the rationed search. If the leader changed too, the job's age goes by wall clocks. A repeat that mends its session may count toward the 256 calls.

**Cost.** One more read for a repeat in a session with no deadline.

**Tests.** `test_unreported_first_call.py`, `test_first_calls_through_a_dying_leader.py` and `test_session_calls.py` in `tests/gateway`.
