# W198: a `repartition` revived an ended session, or lost a deadline

**Found by** an independent tester (a model), in the fix of W141.

**How it showed.** After 256 calls and a `repartition`, a new session of 9000 s got the old one's 585 s. A session whose call of 5 minutes spanned a `repartition` had no deadline.

**Cause.** The jobs were searched even if the former home knew that the session had ended, and its count of calls was left behind. Former homes were asked only early in a term.

**Fix.** A call that its home does not know always asks the former homes, takes the count along, and searches no jobs if one saw the session end. No time limit would be right, since a deadline and a call may both be long.

**Cost.** After a `repartition`, a first call whose home has moved takes two more requests and a read barrier for each former home. It gets 503 while one of those has no leader.

**Beside it.** The tester noticed that the disk's reserve left out saved sessions, which each checkpoint holds. They now count like unfinished jobs.

**Tests.** `test_session_after_a_repartition.py` and `test_session_calls.py` in `tests/gateway`, and `tests/leader/test_session_book.py`.
