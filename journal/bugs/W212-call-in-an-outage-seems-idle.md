# W212: a call that waited out a power cut ended its session as idle

**Found by** an independent tester (a model).

**How it showed.** Every machine was off for 305 s while a call ran. It completed, and the next call got a new deadline at once.

**Cause.** The call's age included the outage, and its job's duration did not.

**Fix.** Idleness counts from the job's end, as in [W210](W210-deleted-call-seems-idle.md). The outage is added only if the job ended before it, which the nodes tell by the last entry that they had when they booted.

**Limits.** If one outage comes during a session's last call and another after it, both count as idle time. Only the last outage is dated, and `test_session_calls.py` has the expected failure.

**Tests.** `tests/gateway/test_session_call_in_an_outage.py` and `test_session_calls.py`.
