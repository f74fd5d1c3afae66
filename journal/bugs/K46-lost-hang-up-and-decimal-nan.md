# K46: a hang-up dies with its nodes, and the client sends `Decimal("NaN")`

**Found by** a reader of the journal's caveats (a model).

## The hang-up

**How it shows.** A chat with a `Keelhaul-Request-Id` loses its caller, and the cluster's only node is killed 1 s later. The job still runs 16 s after the restart. Without the kill it is cancelled.

**Cause.** While a proxy may repeat the chat, the hang-up was [only in memory](B52-hang-up-is-lost-with-its-node.md).

**Fix.** Each node that knows of a waiting cancel saves it in its partition's `hang-ups` file, and begins the wait again at its next start. It still cancels only if no repeat waits for the job. Release 0.6.0 does not read the file. A record in the log was not tried, since it would help only after `finalize`.

**Cost.** Up to two small synced writes on each of two nodes for a hang-up behind a proxy. A node that dies before that write, or before it sees the hang-up, still leaves the chat running.

**Test.** `test_a_chat_is_cancelled_though_its_only_node_dies_soon_after_the_hang_up`, which was an expected failure.

## The decimal

**How it shows.** `Decimal("NaN")` and `Decimal("Infinity")` are encoded as strings. The same floats are refused.

**Cause.** `encode_body` looks for such numbers after `msgspec.to_builtins`, which has made every decimal a string.

**Fix.** Decimals are kept as they are until they have been judged.

**Test.** `tests/client/test_decimal_that_is_no_number.py`.
