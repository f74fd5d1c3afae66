# Quicker refusals under overload

## The problem

Offered twice what its CPU carries, a cluster should say `busy` within 250 ms at p99. It took 417 ([one-cpu-queue.md](one-cpu-queue.md)).
`busy` promises that no job has the key, which takes a read index. That was four one-way messages, and each waits about one turn of a full loop, 35 to 40 ms. So the floor was about 150 ms at the median.

## Each lever alone

`cpu-overload --rate 100 --measure 60`, six runs each. The variants ran side by side on three cores each of one 32-core machine, whose speed drifted, so throughput is given against the unchanged code beside it.
Times leave out the first 10 s. `quicker-refusals.patch` has the prototypes, of which the two-message one is unsafe.

| | `busy` p50, ms | p99, ms: median (range) | jobs carried |
| --- | --- | --- | --- |
| Unchanged | 155 | 342 (301 to 427) | 1 |
| A heartbeat that is due goes at once, not from a timer | 147 | 315 (298 to 569) | 0.93 |
| The limit on jobs falls three times as fast | 140 | 310 (297 to 335) | 0.94 |
| Timers held 20 ms late, not 30 | 103 | 263 (227 to 343) | 0.88 |
| Two messages in place of four | 93 | 240 (199 to 322) | 1.03 |
| That, with the heartbeat at once and 20 ms | 64 | 178 (163 to 258) | 0.88 |

Only the two messages cost no throughput, and a refusal is a miss, so only they were built properly.

## The design

A read index needs a majority that was in the leader's term after the read began. With two or three voters, the reader and the leader are one, and the heartbeat that asks is the reader's own proof.
So the leader confirms it on arrival. This also takes a round trip off every read at a follower of such a cluster.

We had thought that this needed a new rule in `spec/replication.pml`. It does not: `echo_read` already counts any majority's echoes in any order, so the code had been stricter than the model.
The fault simulator passed 1,740 schedules with new seeds, on two and three nodes, with changes of membership and restores.

**Larger clusters gain nothing.** A reader there would have to ask a majority itself, which multiplies the heartbeats just when CPU is short. That was not built.

## The prototype had misled us

Tracing showed that 99% of the refusals were the leader's, and not the door's: at this rate each tenant's kinds of job are too many for the door to learn. The leader confirms its own lead before it refuses.
So a process was made to take its own read index while the submit travelled, and the leader then refused at once (`quicker-refusals-meanwhile.patch`).

That gained far less than the prototype, which had simply skipped the proof. A third of the submits arrive at the leader itself, and those had needed no message at all.
These are runs of 32 s in turn, on shared cores.

| | `busy` p50, ms | p99, ms |
| --- | --- | --- |
| Unchanged | 174, 172, 169 | 358, 353, 404 |
| The quicker read, taken while the submit travels | 153, 153, 155 | 296, 339, 321 |
| The quicker read, and a door that repeats a refusal for CPU for all of a tenant's jobs | 128, 155, 145 | 315, 351, 373 |
| All three | 139, 157, 136 | 306, 320, 432 |

Over five minutes on a quiet machine, the second row's p99 was 455, 423 and 380 ms. A tenth was not worth a special case for small clusters, so it was taken out again. Only the quicker read stays.
Its gain for ordinary reads was not timed.

## Where it stands

Five minutes at twice a peak of 78.6 jobs a second, which an earlier search had found for both releases. Three runs each, side by side. The host took some of the machine's time, and it was slower than during that search.

| | share of the peak | in the worst 10 s | `busy` p50, ms | p99, ms |
| --- | --- | --- | --- | --- |
| Now | 1.02, 1.10, 1.08 | 0.74, 0.79, 0.77 | 164, 162, 165 | 376, 448, 520 |
| With timers held 15 ms late | 0.87, 0.92, 1.01 | 0.55, 0.63, 0.67 | 78, 75, 77 | 272, 367, 394 |
| 0.5.0 | 1.19, 1.22, 1.29 | 0.84, 0.87, 0.91 | 168, 172, 175 | 443, 446, 448 |

No refusal outlasted the surge by over 5 ms. The target for `busy` is missed, and giving up an eighth of the jobs would not meet it either.

**With small jobs on one shared core, this release carries about an eighth fewer than 0.5.0.** The undisturbed runs with the search showed that too: 100, 101 and 101 a second against 118, 113 and 112.
A profile showed no one cause, and the commits between were not searched.
