# J171: a silent request gets no rival if its partition has only one slot

**Closed in 0.8.0** by [the one pool](../one-pool.md), in which partitions no longer split the servers. Its test now passes. The rest of this page describes 0.7.0.

**Found by** the independent tester of the long run (a model).

**How it shows.** Two servers have one slot each, and there are two partitions. A request falls silent while its server still answers probes. The job times out beside the idle server.

**Cause.** By reading: the rival is queued, but partitions lend slots only for lost servers and wide jobs, and this server is up. It is akin to J79.

**Why it is open.** No fix was tried. A slot whose request has stalled could count as lost.

**Test.** `test_a_silent_request_gets_a_rival_though_its_partition_has_one_slot` is an expected failure.
