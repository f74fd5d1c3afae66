# W210: deleting a long call's job ended its session as idle

**Closed in 0.8.0,** where [a session follows from one log](../sessions-from-one-log.md). The rest of this page is about the mechanism that was removed, and so were the tests that it names.

**Found by** an independent tester (a model).

**How it showed.** A call took 200 s, its job was deleted, and the next call came 120 s later. It got a new deadline.

**Cause.** Idleness was a call's age less its job's duration. Those come from two clocks, and a job that is gone has no duration. [W212](W212-call-in-an-outage-seems-idle.md) has the same cause.

**Fix.** The job's own partition now says how long ago it ended (`gateway/endings.py`), and a deletion keeps that time. The check has the whole request's time and fails with 503, where it used to give up after 0.5 s and revive the session.
We did not take every vanished job to have just ended, since an agent that deletes its jobs would then never end a session by idling.

**Expired jobs.** One was taken to have ended as late as it can have, so with a `retention_s` under 5 minutes no session of a busy partition ended as idle.
Each replica now notes its calls' ends in a filter of 2 MiB (`jobs/time_filter.py`), which can make an end too late but never too early. An exact table would have grown with the rate of calls.
On three nodes with `retention_s = 20`, four sessions that had been idle for 312 s then got new deadlines, and four that had been idle for 282 s kept theirs.

**Still open.** The filter is not in checkpoints, where it would add 2 MiB to each one of every partition with sessions. A replica that loads one knows only its last end, so for up to 5 minutes an idle session may go on. `test_session_calls.py` has the expected failure.
So may one whose slot a later call shares. With one partition and 100 calls a second, we work that out at up to 6%.
Before `finalize` a deleted job is taken to have just ended. Release 0.6.0 records no time of its end, so no fix is possible there.

**Tests.** `tests/gateway/test_idle_sessions.py` and `test_session_calls.py`.
