# B41: a broken connection between nginx and a live node cancels a chat

**Found by** the independent tester of the fixes to requests (a model).

**How it showed.** The caller still waited, and got 502 `cancelled`.

**Cause.** The node takes the break for a hang-up, and nginx's repeat finds the cancelled job. 0.4.0 cancelled
it too, and nginx gave its own 502.

**Fix.** None. nginx passes on a hang-up by closing that very connection, so the node cannot tell the two
apart. An `Idempotency-Key` avoids it.

**Test.** `test_a_broken_connection_to_a_live_node_fails_no_chat` in `tests/operations/test_behind_nginx.py`,
which is expected to fail.

**Cost.** None.

**Tried.** By reasoning only: the repeat could start a second job if it finds the first cancelled, but that
would also undo a real cancel, and a chat is one job.
