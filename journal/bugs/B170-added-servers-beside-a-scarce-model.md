# B170: beside a scarce model, adding servers to another overfilled one

**Found by** the independent tester of the fixes to slots (a model). It was what remained of B154, and 0.6.0 has it too.

**How it showed.** One model had fewer slots than there are partitions, and another went from seven servers to nine. One of those then held 8 requests on 6 slots, until they ended.

**Cause.** With a scarce model all partitions run in one process, and exchange no pleas. But that process limited only the scarce model's servers.

**Fix.** While any model is scarce, `SharedSlots` holds every server to its slots. The partitions' shares add up to those, so a request waits there only after slots have moved or gone. Pleas were not used, since they would count the scarce servers' requests twice, as in [J170](J170-long-steps-block-other-partitions.md).

**Cost.** A router takes a request that waits there for a silent one, and moves it only after a while. After that change of servers, 40 short jobs took 7.4 to 9.3 s, where they had taken 4.9 to 7.3 s on overfilled servers (three runs each, on crowded cores).
When `slots` went from 16 to 4 under four steps of 130 s, other jobs waited for those to end, where the server had got 7 requests. None failed, and the server was not blamed.

**Limit.** By the code, not tried: if the jobs move to another process as well, it is told of the last one's requests only on its own partition's slots of such a server.

**Test.** `test_added_servers_overfill_none_beside_a_scarce_model`.
