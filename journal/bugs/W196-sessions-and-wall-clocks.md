# W196: after a fail-over, a wall clock's error was taken off each session's deadline

**Found by** an independent tester (a model), in the fix of W141.

**How it showed.** A leader whose wall clock was 120 s slow died. A few seconds into a session of 100 s, a call got 0 s.

**Cause.** A saved session's age was the greater of those by the log's clock and by two machines' wall clocks.

**Fix.** Wall clocks count only if the log's clock has stood still since the record, which the node's own reboot shows. We did not go by the start of the process, since a rolling restart would bring the error back.

**Limits.** A leader that does not know of an outage, because it was restarted again or refilled, left it out of the session's age, until the second fix of [W205](W205-one-boot-with-a-fast-clock.md).

**Tests.** `test_session_and_wall_clocks.py` and `test_session_calls.py` in `tests/gateway`.
