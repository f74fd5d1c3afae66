# W201: a session lost its deadline if the node of its first call at a new home died

**Found by** an independent tester (a model), in the fixes of W197 and W198.

**How it showed.** After a `repartition`, a call went through a runner that was killed. The next call, 11 s later, had no deadline.

**Cause.** After 10 s the home took the unreported call for accepted, and a session that had begun was not looked for at its former homes.

**Fix.** A home says when a session has begun only by unreported calls. The call then asks the former homes, and searches the jobs if none knows better.

**Limits.** The lost call may not count toward the session's 256.

**Tests.** `test_lost_call_after_a_repartition.py` and `test_session_calls.py` in `tests/gateway`.
