# K46: a hang-up dies with its nodes, and the client sends `Decimal("NaN")`

**Found by** a reader of the journal's caveats (a model).

## The hang-up

**How it shows.** A chat with a `Keelhaul-Request-Id` loses its caller, and the cluster's only node is killed 1 s later. The job still runs 16 s after the restart. Without the kill it is cancelled.

**Cause.** While a proxy may repeat the chat, the hang-up was [only in memory](B52-hang-up-is-lost-with-its-node.md).

**Fix.** A single node saves each waiting cancel in its partition's `hang-ups` file, with its term, and begins the wait again at its next start if the term is still that. It still cancels only if no repeat waits for the job. Release 0.6.0 does not read the file. A record in the log was not tried, since it would help only after `finalize`.

**What failed.** At first every node saved its cancels, and always used them. The independent reviewer (a model) showed that this cancels sound jobs. A node died, a proxy's repeat took the job over elsewhere, and a planned stop told that caller that the job "goes on". The first node returned and cancelled it. With its file deleted, the job completed. A single node did the same after a rollback in which 0.6.0 served the repeat.
A limit on the file's age would only shorten that window. A repeat leaves no record, so a node with peers cannot know that there was none.

**Cost.** Up to two small synced writes for a hang-up behind a proxy, on a single node.

**What remains.** In a cluster, the chat runs on if both nodes that knew of the hang-up die within 2 s. So it does if a single node dies before its write.

**Tests.** `tests/api/test_chats_when_nodes_die.py`, where the case of three nodes is an expected failure.

## The decimal

**How it shows.** `Decimal("NaN")` and `Decimal("Infinity")` are encoded as strings. The same floats are refused.

**Cause.** `encode_body` looks for such numbers after `msgspec.to_builtins`, which has made every decimal a string.

**Fix.** Decimals are kept as they are until they have been judged.

**Test.** `tests/client/test_decimal_that_is_no_number.py`.
