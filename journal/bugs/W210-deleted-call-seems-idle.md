# W210: deleting a long call's job ended its session as idle

**Found by** an independent tester (a model).

**How it showed.** A call took 200 s, its job was deleted, and the next call came 120 s later. It got a new deadline.

**Cause.** Idleness was a call's age less its job's duration. Those come from two clocks, and a job that is gone has no duration. [W212](W212-call-in-an-outage-seems-idle.md) has the same cause.

**Fix.** The job's own partition now says how long ago it ended (`gateway/endings.py`), and a deletion keeps that time. The check has the whole request's time and fails with 503, where it used to give up after 0.5 s and revive the session.
We did not take every vanished job to have just ended, since an agent that deletes its jobs would then never end a session by idling.

**Limits.** That is still done before `finalize`. A job that has expired is taken to have ended as late as it can have, so with a `retention_s` under 5 minutes no session ends as idle. Nothing then holds the time of its end, and `test_session_calls.py` has the expected failure.

**Tests.** `tests/gateway/test_idle_sessions.py` and `test_session_calls.py`.
