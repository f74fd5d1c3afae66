# W141: a refused call gave its session a deadline, and a change of leader restarted one

**Closed in 0.8.0,** where [a session follows from one log](../sessions-from-one-log.md). The rest of this page is about the mechanism that was removed, and so were the tests that it names.

**Found by** a review of the design, and admitted in the manual. An independent tester (a model) reproduced both.

**How it showed.** After a call with `Keelhaul-Deadline: 1` got `busy`, the next call was marked late. After the leader stopped, a call that came 10 s into a session of 60 s was given 60 s.

**Cause.** The home stored the deadline when a call joined, before any verdict. It kept sessions only in memory, and did not clear them in a new term.

**Fix.** The deadline is stored when the call is reported as accepted. Our first try stopped there, and twelve first calls at once then got twelve deadlines. So a call now waits up to 1 s for the verdict on one that offers another deadline.

A new term begins with no sessions. For a while, a call that its home does not know reads the deadline from the session's latest jobs (`gateway/session_recall.py`). We did not copy sessions to the followers, since a rolling restart between two calls would still lose them. A record in the log would be exact, but costs each session a commit and needs a new format.

A second tester found two more cases. A call that had borrowed a deadline reported it to the session, so calls now report their own, or the one that they recalled. The search also left out cancelled and background jobs, and now reads them.

The search still failed 100 of 200 sessions after a restart, and any whose jobs were deleted. So the home now commits a `SessionSaved` record for each accepted call, and the call's reply waits for it.
A call no longer goes on without the home's answer, nor with a deadline that is still undecided. It waits, and at last gets 503.

| option | why not, or why |
| --- | --- |
| Lift the limit on searches | Each new session would list every partition for 5 minutes after a fail-over, and deleted jobs would still be missed. |
| A record for the first call only | The next leader could not tell whether the session had been idle for 5 minutes, or had made its 256 calls. |
| A record before the job is submitted | A refusal would have to take it back, and may not get through. |
| **A record after each accepted call** | Chosen. The job already runs while it commits. |

Our first try put the term into a session's serial, to recognise a report from before a fail-over. Real terms are too large for that, and every call failed.

**Tests.** `test_session_after_a_lost_first_call.py`, `test_refused_call_sets_deadline.py`, `test_session_deadline.py` and `test_session_recall.py` in `tests/gateway`, and `tests/leader/test_session_book.py`.

**Cost.** One more commit before each call's reply, and a read barrier before a session's first. Each node keeps up to 36,000 small records for a partition.

**Limits.** Before `finalize` the log can hold no session, and only the limited search helps. W195 to W199 were found in this fix.
A call that joined and was never reported, because its node died, counts as accepted after 10 s, so the session's time may count from it.

## What the log lacks

**A call that got 504** left no job in its session, which then seemed idle after 5 minutes while that job ran. Reporting the ids that were tried would not do, since the outage behind a 504 loses the report too.
So before a session with a deadline is ended as idle, the call lists its jobs. That also covers a call whose node died.

**Over 32,000 sessions** pushed some out of the log. Refusing new ones would cap a partition at 32,000 for each deadline's length, which with 900 s is 33 a second.
So a filter of 2 MiB now remembers which were pushed out, and until when they bind. A call that it matches searches its jobs with no ration, and gets 503 if it cannot.

**Before `finalize`** the search was rationed, and given up after 1 s. A home on this release now requires it.

**Cost.** A first call that searches took 12.2 to 14.4 ms of CPU, against 6.4 to 9.3 ms, and its median was 63 ms against 38 ms. Those are three alternating runs of 1,500 calls, on three nodes with three partitions and three shared cores.
New sessions pay that for a while after a fail-over before `finalize`, and whenever the filter matches.

## Still open

The deadline starts again if the log lacks the session and its jobs are deleted or expired too. A leader on 0.6.0 asks for no search, and it is still rationed after `finalize` for a session that has not been saved yet.

Before `finalize` no fix is whole. Let a session begin under a leader on 0.6.0, which keeps it only in memory. Delete its jobs, and kill that leader. No disk or process now has the deadline, so the next call looks like a first one to any system.
Past 32,000, any bounded memory must at last forget a session or refuse a new one.

**Tests.** `tests/gateway/test_session_calls.py` has both fixes, and an expected failure for each case that is open.
