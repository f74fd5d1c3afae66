# B73: a TLS dial that was reset logged a traceback

**Found by** the fault plan `tls-moves` (seed 51097), once, in a runner's log.

**How it showed.** A warning said "Future exception was never retrieved", with a `ConnectionResetError`. Nothing else went wrong.

**Cause.** uvloop waits for the connection and then for the handshake, on two futures. If a dial is cancelled in the turn in which it connects, and the
other end resets it, the second future gets an error that nobody waits for. Of 40 orders of a reset and a cancellation, one gave the same line.

**Fix.** The future is private to uvloop, so the loop's error handler drops a `ConnectionError` that sits in a future and was never raised.
That covers dials to model servers too.

**Test.** `test_a_tls_dial_that_is_reset_as_it_is_cancelled_logs_nothing` in `tests/peers/test_quiet_hang_ups.py`, which failed without the fix.
The plan was not run again, since it seldom meets that turn.

**Cost.** None.
