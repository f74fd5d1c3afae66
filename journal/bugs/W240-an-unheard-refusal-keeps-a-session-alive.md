# W240: a refusal that the home never heard of restarted a session's idle minutes

**Closed in 0.8.0,** where [a session follows from one log](../sessions-from-one-log.md). The rest of this page is about the mechanism that was removed, and so were the tests that it names.

**Found by** the independent tester who checked clients' records against the promises (a model), on real nodes.

**How it showed.** A call got 503 at a runner that could send but not hear. After 320 idle seconds, the next call still got the old session's deadline.

**Cause.** A call with no verdict may have been accepted, so `_Session.called_at` counts it.

**Fix.** If a session is idle but for such calls, the home hands their key hashes to the next call. That asks when each key's last job ended, as it does after an unheard first call.

**Not chosen.** Leaving such calls out would let the list of jobs decide. That lacks deleted jobs, so a session could end while it is in use.

**Limits.** Release 0.6.0 cannot say when a key's job ended, so before `finalize` the session still goes on. That is part of W210. A call of the last 10 s counts too, since its verdict may yet come.

**Tests.** `test_a_refusal_that_the_home_never_heard_of_keeps_no_session_from_idling` and the next.
