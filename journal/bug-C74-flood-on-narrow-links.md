# C74: a flood on narrow links stops the cluster for as long as it lasts (open)

**Found by** the last tester of the core (a model).

**How it shows.** Three nodes have links of 8 Mbit/s, and 300 callers submit jobs of 40 KB and repeat them. Almost nothing is accepted after the
first burst, the lead moves, and nodes say that no majority is in reach. No job is lost.

**Cause.** A process may have 64 submissions on their way, whatever their size. That can queue over 5 s on the leader's links, where heartbeats wait
too, so the leader counts as silent. The repeats do the same to the next one.

**Tried.** A second window in `gateway/intake.py`, of text, which doubles after a quick round and halves after a slow one. One run of 50 s each:

| window | accepted | 504 | moves |
| --- | --- | --- | --- |
| none | 248 | 807 | 2 |
| always on, from 512 KiB | 604 | 0 | 0 |
| only after a submission has timed out | 377 | 257 | 3 |
| the same, and a slow round never passes for distance | 401 | 91 | 3 |

The first burst is enough to lose the leader, so only a window that is always on helps. That one also turned 930 of 1,703 submits into `busy` at
100 callers, all of which are accepted without it. It would pace every burst of large jobs on a fast network too, and cannot tell a distant
leader from a queue. We left it out, as there was no time to test those cases. A connection of their own for heartbeats would change the peer protocol.

**Test.** `test_a_flood_that_fills_every_link_moves_nothing` in `tests/consensus/test_slow_machines.py` is expected to fail with 300 callers.
