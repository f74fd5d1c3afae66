# W141: a refused call gave its session a deadline, and a change of leader restarted one

**Found by** a review of the design, and admitted in the manual. An independent tester (a model) reproduced both.

**How it showed.** After a call with `Keelhaul-Deadline: 1` got `busy`, the next call was marked late. After the leader stopped, a call that came 10 s into a session of 60 s was given 60 s.

**Cause.** The home stored the deadline when a call joined, before any verdict. It kept sessions only in memory, and did not clear them in a new term.

**Fix.** The deadline is stored when the call is reported as accepted. Our first try stopped there, and twelve first calls at once then got twelve deadlines. So a call now waits up to 1 s for the verdict on one that offers another deadline.

A new term begins with no sessions. For a while, a call that its home does not know reads the deadline from the session's latest jobs (`gateway/session_recall.py`). We did not copy sessions to the followers, since a rolling restart between two calls would still lose them. A record in the log would be exact, but costs each session a commit and needs a new format.

A second tester found two more cases. A call that had borrowed a deadline reported it to the session, so calls now report their own, or the one that they recalled. The search also left out cancelled and background jobs, and now reads them.

**Tests.** `test_session_after_a_lost_first_call.py`, `test_refused_call_sets_deadline.py`, `test_session_deadline.py` and `test_session_recall.py` in `tests/gateway`, and `tests/leader/test_session_book.py`.

**Limits.** A search lists jobs in every partition, so a process makes at most 100 in 20 s, for 1 s each. Sessions beyond that still start their deadline again. So do those whose jobs were all deleted, which only a record in the log would mend. A call that has waited 1 s for another's verdict takes its deadline, though the session does not.
