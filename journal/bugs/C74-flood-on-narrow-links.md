# C74: a flood on narrow links stops the cluster for as long as it lasts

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

**Fix.** The window belongs at the leader, which sees all the text and knows how much of it was committed (`gateway/text_window.py`). It holds what got through in the last second,
and at least 1 MiB. On a fast or merely distant network it so doubles with each commit. A job waits 2 s for room and then gets `busy`, unless it is a repeat. Jobs of under 4 KiB packed never wait.
The least size is large enough that a leader whose own links are narrow still lags, and gives way. Appends are not counted.

**Test.** `test_a_flood_that_fills_every_link_moves_nothing` in `tests/contract/consensus/test_slow_machines.py`, with 300 callers.
