# B52: a chat ran on if its node died within 2 s of the hang-up

**Found by** the independent tester of the fixes to requests and connectors (a model).

**How it showed.** Behind nginx, a keyless chat's caller hung up, and its node was killed 1 s later. The job ran to
its end. It was a regression of B41's fix.

**Cause.** That fix waits 2 s for a proxy's repeat, and only one node knew of the hang-up meanwhile.

**Fix.** The node tells another node at once. Each cancels after the delay, through a fail-over, unless a repeat waits
for the job.

**Test.** `test_a_chat_is_cancelled_though_its_node_dies_soon_after_the_hang_up` in
`tests/contract/operations/test_behind_nginx.py` was an expected failure, and now kills the leader too. Both cases failed
before the fix.

**Cost.** Up to three cancels for one hang-up, and a new field in `Stop`. If both nodes die in those 2 s, or a
cluster's only node does, the job still runs to its end.

**Tried.** By reasoning only: waiting at the leader covers only a follower's death, and a record in the log would
change the disk format.
