# W232: calls that were then refused ended their session

**Found by** reading the code, as a lead. Its fixer reproduced it on a virtual clock, and not on real nodes.

**How it showed.** After 255 calls, one that overlapped a refused call got a new deadline. So did one that came behind 300 overlapping calls, all of which were refused.

**Cause.** Calls with no verdict counted toward the 256.

**Fix.** A call that would be past the last only by those waits for their verdicts, as it does for an undecided deadline.

**Cost.** At most 256 calls of a session are on their way to acceptance at once. A further one gets 503 after 6 s.

**Tests.** `test_only_an_accepted_call_is_a_sessions_last` and the next in `tests/gateway/test_session_calls.py`.
