# C177: a `repartition` briefly refused sessions' calls

**Found by** the independent tester of W227's fix (a model), which caused it.

**How it showed.** With no fault, 5 of 341 calls around a growth got 503. With lag and a pause it was 91 of 1,817, against none without that fix.

**Cause.** A call that learned of new partitions after it had asked its session's home was refused.

**Fix.** The node withdraws the call from that home, and makes it again with the new one, within the same request.
Twelve clients made calls around a growth from two partitions to four, in one run each. With no fault 12 of 833 were refused before, and 0 of 516 after. With a node paused for 5 s, 5 of 714 were refused for the growth before, and 0 of 618 after. The pause itself failed 4 and 9.

**Two holes beside it,** both found by reading. A call with a try in doubt skipped W227's check. And a partition that lagged in the growth could accept a stale node's job, so that the node never learned of it.
Both needed a former home to answer after the session had moved. So a join now names its generation, and a home refuses an older one. A former home hands a session on only once it has committed the new generation.
`is_outgrown` stays as it is: it guards keys, and each partition can judge those from its own log.

**Limits.** A home or a node on 0.6.0 knows nothing of that, so W227's check stays, with both holes in a mixed cluster.

**Tests.** `test_session_at_a_woken_node.py` and `test_session_calls.py` in `tests/gateway`.
