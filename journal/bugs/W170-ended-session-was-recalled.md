# W170: a session that ended at 256 calls gave its deadline to the next

**Found by** an independent tester of the fixes (a model). No release had it.

**How it showed.** Soon after a start, the 257th call asked for 600 s and was given the 24 s that the old session had left.

**Cause.** W141's fix looked in stored jobs for every new session of a young term, even if this leader had just ended its predecessor.

**Fix.** The leader marks such a session, and its calls search for nothing. It keeps a full session until that lapses, and keeps the mark if the first call is refused. A new leader still does not know how many calls a session has had.

**Test.** `tests/gateway/test_session_after_its_last_call.py`.
