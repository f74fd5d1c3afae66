# W207: a session left out an outage if each node restarted before any led

**Found by** an independent tester (a model).

**How it showed.** All machines were off for 20 s. Each node then ran alone for 3 s and was killed, before all started. A call got 584 s where 562 s were left.

**Cause.** A node knew of its boot only in memory, while its first write saved the new boot's id.

**Fix.** Each record of the write-ahead log carries shard 0's `Reboot`, from peer protocol 5 on, so a later process of the same boot knows what the first did. We did not keep it only until the marks commit, since a follower cannot tell when they all have.

**Limits.** A leader whose disk was refilled after the outage did not know of it, until the second fix of [W205](W205-one-boot-with-a-fast-clock.md).

**Cost.** Up to 29 bytes in each record of the write-ahead log.

**Tests.** `tests/gateway/test_session_after_a_staggered_boot.py`.
