# W211: a repeat kept an idle session alive

**Found by** an independent tester (a model).

**How it showed.** One short call, its repeat at 200 s, and a new call at 320 s, which got the rest of the old deadline.

**Cause.** Each join set the time of the session's last call, and a report that did not count never put it back. A refusal did the same.

**Fix.** That time is now worked out from the last call that counted and the joins that were not reported.

**Tests.** `tests/gateway/test_idle_sessions.py` and `test_session_calls.py`.
