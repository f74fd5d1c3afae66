# W240: a refusal that the home never heard of restarts a session's idle minutes (open)

**Found by** the independent tester who checked clients' records against the promises (a model), as a lead.

**How it showed.** A call got 503 at a runner that could send but not hear. After 320 idle seconds, the next call still got the old session's deadline.

**Cause.** A call with no verdict may have been accepted, so `_Session.called_at` counts it. The session goes on for up to five minutes too long.

**Why it is open.** Leaving such calls out would let the list of jobs decide. That lacks deleted jobs, so a session could end while it is in use, which is worse. The home could instead hand their key hashes to the next call, as it does for a first call. That changes what a standing with no serial means, also for nodes of 0.6.0, and we did not try it.

**Test.** `test_a_refusal_that_the_home_never_heard_of_keeps_no_session_from_idling`, an expected failure.
