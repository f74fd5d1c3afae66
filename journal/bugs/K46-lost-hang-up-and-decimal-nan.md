# K46: a hang-up dies with its nodes, and the client sends `Decimal("NaN")`

**Found by** a reader of the journal's caveats (a model).

## The hang-up

**How it shows.** A chat with a `Keelhaul-Request-Id` loses its caller, and the cluster's only node is killed 1 s later. The job still runs 16 s after the restart. Without the kill it is cancelled.

**Cause.** While a proxy may repeat the chat, the hang-up was [only in memory](B52-hang-up-is-lost-with-its-node.md).

**It is open.** Saving the waiting cancels was tried twice, and undone.

**First attempt.** Every node saved its waiting cancels in its partition's `hang-ups` file, and began the wait again at its next start. It cancelled only if no repeat then waited for the job.
The independent reviewer (a model) showed that this cancels sound jobs. A node died, a proxy's repeat took the job over elsewhere, and a planned stop told that caller that the job "goes on". The first node returned and cancelled it. With its file deleted, the job completed. A single node did the same after a rollback in which 0.6.0 served the repeat.
A limit on the file's age would only shorten that window. A repeat leaves no record, so a node with peers cannot know that there was none.

**Second attempt.** Only a single node saved them, with its term, and used them only if the term was still that.
A tester (a model) showed that this too cancels sound jobs. A repeat was streaming 0.3 s after the hang-up, and the node ended within the 2 s, by SIGKILL or by SIGTERM with `drain_s = 1`. After the restart the job was cancelled in 4 runs of 4. On 0.6.0 it went on.
A repeat did not withdraw the saved cancel, which left the file only when its timer fired. At the next start nobody waited for the job, so the cancel held.

**Why it was undone.** The old bug wastes one reply's work. The fix destroyed jobs whose callers had been told that they go on, which is worse. No release wrote the file.

**Not tried.** A repeat could take the job's cancels out of the file before it is answered, which makes its answer depend on that write, and helps only a single node. The hang-up and the repeat could both be records in the log, which would cover clusters too, but only after `finalize`.

**What remains.** The chat runs on if its only node, or both nodes that knew of the hang-up, die within 2 s.

**Tests.** In `tests/api/test_chats_when_nodes_die.py`, the cases of one node and of three are expected failures. Three tests check that a job which a repeat took over is not cancelled. Both cases of `test_nor_does_a_single_node_that_ends_just_after_the_repeat` failed with the second attempt.

## The decimal

**How it shows.** `Decimal("NaN")` and `Decimal("Infinity")` are encoded as strings. The same floats are refused.

**Cause.** `encode_body` looks for such numbers after `msgspec.to_builtins`, which has made every decimal a string.

**Fix.** Decimals are kept as they are until they have been judged.

**Test.** `tests/client/test_decimal_that_is_no_number.py`.
