# J184: after servers are added, one partition's jobs can time out beside idle slots

**Closed in 0.8.0** by [the one pool](../one-pool.md), in which partitions no longer split the servers. Its test now passes. The rest of this page describes 0.7.0.

**Found by** the independent tester of the last fixes to slots (a model). 0.6.0 does not have it, since it overfills the old servers.

**How it shows.** Two partitions fill 64 servers with steps of 150 s, and 8 servers are added. If all 8 are dealt to the first partition, the second's new jobs wait until long steps end, with 128 of 144 slots in use. The test picks the servers' names so that they are. With other names one run passed.

**Cause.** The second partition gains four old servers, which the first still fills. Since the fix of [B154](B154-added-servers-overfilled-others.md) it waits for those. It borrows none of the idle ones, since only wide jobs and outages ask for loans. It is a form of [J170](J170-long-steps-block-other-partitions.md).

**Tried.** With B154's wait taken out, the test passes. But the tests of B154, in a small pool and a large one, and that of B171 then fail.
We kept the wait. Without it, an ordinary addition to a busy pool gives servers up to twice their `slots`. The jobs that wait here had no slot before the addition either.

**Not tried.** A partition could count occupied slots as lost when it asks for a loan. That changes all lending, and no time was left to test it.

**Test.** `test_servers_that_are_added_to_a_large_pool_serve_both_partitions` is an expected failure.
