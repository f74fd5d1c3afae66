# W207: a session left out an outage if each node restarted before any led

**Found by** an independent tester (a model).

**How it showed.** All machines were off for 20 s. Each node then ran alone for 3 s and was killed, before all started. A call got 584 s where 562 s were left.

**Cause.** A node knew of its boot only in memory, while its first write saved the new boot's id.

**Open.** No fix has been tried.

**Tests.** `tests/gateway/test_session_after_a_staggered_boot.py`.
