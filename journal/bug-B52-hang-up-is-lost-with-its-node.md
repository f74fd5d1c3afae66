# B52: a chat runs on if its node dies within 2 s of the hang-up (open)

**Found by** the independent tester of the fixes to requests and connectors (a model).

**How it showed.** Behind nginx, a keyless chat's caller hung up, and its node was killed 1 s later. The job ran to
its end. Nothing was lost or answered wrongly.

**Cause.** B41's fix waits 2 s for a proxy's repeat, and only that node knows of the hang-up meanwhile.

**Fix.** None. B41's fix stays, since failing a chat whose caller waits is worse than finishing one for nobody.

**Test.** `test_a_chat_is_cancelled_though_its_node_dies_soon_after_the_hang_up` in
`tests/operations/test_behind_nginx.py` is expected to fail.

**Cost.** None.

**Tried.** By reasoning only: the leader could do the waiting, but that covers only a follower's death. Covering
the leader's too needs a record in the log.
