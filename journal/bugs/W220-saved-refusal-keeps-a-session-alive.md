# W220: after a restart, a refused call kept an idle session alive

**Found by** an independent tester (a model), in the fix of [W204](W204-first-calls-in-a-hand-over.md).

**How it showed.** A session had one call with no deadline. A call that offered 60 s was refused 30 s later, and the node was restarted. The next call, at 305 s, got a `deadline_s` of 0 and not 60.

**Cause.** A new leader took the time of the session's record for that of its last call. Offers and their withdrawals are now saved too, so [W211](W211-repeat-keeps-a-session-alive.md) came back.

**Fix.** The record says how long ago the last call that counted came. A restored offer counts as a call only until its refusal is reported.

**Tests.** Two in `tests/gateway/test_session_calls.py`.
