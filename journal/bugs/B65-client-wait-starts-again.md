# B65: the client's wait began afresh at each node

**Found by** a developer (a model), while following a tester's lead on `Client.wait`.

**How it showed.** A node's failure added a whole poll, of up to 15 s, to `timeout_s`. So it did to a wait at the
feed.

**Cause.** Each try sent the first one's `wait`.

**Fix.** A later try asks only for what is left.

**Test.** `test_a_wait_that_is_repeated_keeps_its_end` in `tests/client/test_client_calls.py` failed before the fix.

**Cost.** None.

**Tried.** By reasoning only: a silent node still gets 11 s. A shorter limit would fail every short wait at a cluster
that is slow but sound.
