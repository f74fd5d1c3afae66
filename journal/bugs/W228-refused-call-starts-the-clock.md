# W228: a first call that got 503 starts its session's clock (open)

**Found by** the independent tester who checked clients' records against the promises (a model).

**How it shows.** A cut loses the home's reply to a first call, which gets 503. The first accepted call then asks for 600 s, and gets 550 to 590.

**Cause.** By reading: no verdict on that call is ever reported, so `SessionBook.join` presumes that the session has begun. The search finds no job, but the elapsed time is kept.

**Why it is open.** No fix has been tried. If a complete search finds no job, the call could count from now. That must not restart a session whose jobs were deleted.

**Test.** `tests/gateway/test_session_after_a_lost_reply.py` is an expected failure.
