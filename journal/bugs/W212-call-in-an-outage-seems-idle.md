# W212: a call that waited out a power cut ended its session as idle

**Closed in 0.8.0,** where [a session follows from one log](../sessions-from-one-log.md). The rest of this page is about the mechanism that was removed, and so were the tests that it names.

**Found by** an independent tester (a model).

**How it showed.** Every machine was off for 305 s while a call ran. It completed, and the next call got a new deadline at once.

**Cause.** The call's age included the outage, and its job's duration did not.

**Fix.** Idleness counts from the job's end, as in [W210](W210-deleted-call-seems-idle.md). The outage is added only if the job ended before it, which the nodes tell by the last entry that they had when they booted.

**Limits.** If one outage comes during a session's last call and another after it, both count as idle time. Only the last outage is dated, and `test_session_calls.py` has the expected failure.

**An attempt at that, undone.** We counted only the last outage as idle time, whose length a node knows from its boot. One node was off for 305 s and then for 20 s, in one run of each case.

| the first outage came | the next call should get | it got |
| --- | --- | --- |
| during the call | about 665 s | 663 s |
| after the call | a new deadline of 1000 s | 665 s |

So it only moves the wrong answer to a case that is right today. Both cases leave the same times on the log's clock, and the same wall time in the saved session. A fix needs each outage, or the wall time of each call's end, in the log and its checkpoints.

**Tests.** `tests/gateway/test_session_call_in_an_outage.py` and `test_session_calls.py`.
