# W206: a repeat after a `repartition` made a session forget its running call

**Found by** an independent tester (a model).

**How it showed.** A call of 325 s was repeated under its key after a `repartition`. The next call had no deadline.

**Cause.** The new home took the session's times and count from the old one, but not its running calls.

**Open.** No fix has been tried.

**Tests.** `tests/gateway/test_session_with_a_long_call.py`.
