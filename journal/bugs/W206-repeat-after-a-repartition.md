# W206: a repeat after a `repartition` made a session forget its running call

**Found by** an independent tester (a model).

**How it showed.** A call of 325 s was repeated under its key after a `repartition`. The next call had no deadline.

**Cause.** The new home took the session's times and count from the old one, but not its running calls.

**Fix.** The report that moves a session carries those calls too. A new call lost them just as a repeat did, and `test_session_calls.py` covers both.

**Tests.** `tests/gateway/test_session_with_a_long_call.py`.
