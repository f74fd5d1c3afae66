# Where a node's time goes

## The problem

The target is half of DBOS's CPU for each committed step, summed over 12 nodes that each save every
record, with an acknowledgement p99 of 25 ms. The first version took 2.7 to 3.1 ms a step against
DBOS's 6.0, with a p99 of 39 to 51 ms. Then the better router began to ask for 1.2 to 1.4 answers a
step, and the cost rose to 3.5 ms or more. Current figures are in `benchmarks/performance.md`.

## The profile is flat

One worker at today's load, by share of samples that held the GIL: peer messages 21% (a third of
that is starting the steps that they commit), the router 21%, model streams about 12%, the API 6%,
log writes and frames 11%. No single function has over 5%. `perf` puts 63% in the interpreter and
17% in the kernel. So there was no hot spot for a native module. What is left is doing things less
often.

## Group commit

Sending each record at once would be 3,000 records a second times 11 peers, each with its own
fsync and ack. Instead a worker runs a cycle: one write, then one frame that is the same for every
peer and carries its new entries and all its acks. A commit waits for half a cycle at the owner and
half at the median follower. A cycle costs a frame to and from each peer, so its length grows with
the cluster. It began at 0.6 ms for each node: 7.2 ms for twelve, and next to nothing for one.

## Napping

Most wake-ups are for one small thing: a chunk or a frame. A loop that sleeps for a fixed moment when
it runs dry finds several on waking, with warm caches. `keelhaul bench cluster today`, on a quiet
32-core machine, alternating, with the first router:

| | CPU ms a step | ack p50 | ack p99 | step gap p99 |
| --- | --- | --- | --- | --- |
| no nap | 3.14, 2.74, 2.98 | 14.9, 13.5, 13.8 | 51, 39, 46 | 29, 25, 28 |
| 1.5 ms | 2.50, 2.36, 2.39 | 21.6, 20.6, 20.9 | 55, 45, 52 | 30, 26, 29 |

A fifth less CPU for 7 ms more, because an acknowledgement meets a nap at each of about eight hops.
Then shorter naps and cycles, with the new router and another machine of that kind:

| nap, cycle (ms) | CPU ms a step | ack p50 | ack p99 |
| --- | --- | --- | --- |
| 0, 7.2 | 4.39, 3.49, 3.77 | 19.1, 14.3, 15.3 | 140, 36, 83 |
| 0.7, 7.2 | 3.87, 3.06, 3.21 | 20.0, 17.0, 17.4 | 151, 34, 39 |
| 0.7, 5 | 3.87, 3.59, 3.72 | 16.9, 16.1, 15.6 | 121, 33, 32 |
| 0.3, 6 | 3.39, 3.75, 3.82 | 13.8, 14.8, 14.9 | 27, 34, 35 |

No setting met both targets, and a shorter cycle bought about 1 ms for 15% more CPU. A step takes
seconds, so we spend the milliseconds: the nap became 1.2 ms and the cycle stayed, until
[later](#cycle-and-nap-again). Three of the hops are
disk threads reporting back, and those now end a nap at once. A quiet worker never naps.

## The collector was the slow tail

We suspected the archive's fsyncs, and timed every callback by thread CPU time. The longest were
young-generation collections: 35 to 41 ms, every 8 s. We had raised the threshold to make them rare.
But the count is of allocations less frees, which barely rises in a steady state, so by the time it
tripped the "young" generation was every job in flight. Now a quick collection runs ten times a
second and freezes its survivors. The next run's acknowledgement p99 was 26 ms, without naps.

## Three limits that only a flood showed

- **uvloop accepts one connection in each turn of the loop.** On twelve machines, after a power loss,
  a thousand clients reconnected to a node that turned 100 times a second, and some waited 16 s. The
  API now accepts up to 256 a turn itself.
- **Admission looked only at the pool.** At 7,100 offers a second the workers ran out of CPU long
  before the router saw too much work, so for 12 s nobody got a busy reply and most got no reply at
  all. A worker whose timers all run 50 ms late for a second now caps each tenant's jobs, the busiest
  first. A keyed request is refused from the local replica after a shared confirmation, so refusing
  it costs the owner almost nothing. The threshold is high on purpose: a refusal is a certain miss,
  and 30 ms of lateness is not.
- **A thread gets few turns beside a busy loop.** With shedding in place, busy replies still took 2 s
  while steps followed each other within 20 ms. Each keyed request made its own archive look-up on one
  thread, which had to win the GIL several times for it. All the keys that are waiting now go in one
  query.

## Overload unseated owners

At ten times the load, a worker that lost part of its core to a neighbour passed its shard to another,
which passed it back: 47 take-overs in 45 s. Two things fed each other. A take-over restarted about a
thousand jobs in one turn of the loop, and a frame needed three turns to go out (timer, write, send),
so a worker with long turns fell silent while it was working hardest. Jobs now restart 50 at a time,
and a frame that is 120 ms overdue goes out from inside the turn. Both come from reading the logs and
the code; the bouncing itself needed a noisy neighbour, and was not reproduced on demand.

## The acknowledgement tail came back, and went

With the second router the p99 was 175 to 224 ms between 25 and 37 s after a cold start. Two things fell
in that window on all twelve nodes at once: a full garbage collection, and the first log compaction,
which writes every live job. A first test of that, on a contended host, showed nothing.

Counting what the collector found settled it: no cycles at all in steady running, and 70 to 110 ms for
each full scan. Start-up objects are now frozen for good, a full scan comes only every 5 to 10 minutes or
after 256 MiB of growth, and each node compacts at its own threshold. The p99 in that window fell to 41
and 49 ms. We changed both together, so their shares are unknown. The load generator had the same
raised threshold that had once hurt the node, and now shares the node's collector.

## Where an acknowledgement's time goes

Timers around one worker's calls at today's load, in ms, with a 7.2 ms cycle and a 1.2 ms nap:

| | p50 | p99 |
| --- | --- | --- |
| As the client sees it | 21 | 60 |
| Inside the receiving node | 16 | 40 |
| At the owner | 15.5 | 33 |
| Looking for the key in the archive | 2 | 16 |
| The commit | 12 | 23 |

We had blamed forwarding, which costs 1 ms. The archive look-up went to a thread, and a filter in memory
now rules out new keys. Of about 700 ms of CPU a second, the router took 180, and the fixed cost of the
cycle (a write, and a frame to and from each peer) another 180.

## Cycle and nap again

A new job now brings its cycle forward, within a budget, so the usual cycle can be longer. Hosts drift by
a tenth between runs, more than most of these effects. So the fourth column divides CPU a step by the
cores of the load generator, which does the same work in every run; DBOS scored 7.4. One run each,
38 s after a cold start:

| cycle, nap (ms) | early cycle | CPU ms a step | relative | ack p50, p99 | free-slot gap p50, p99 |
| --- | --- | --- | --- | --- | --- |
| 7.2, 0.4 | yes | 3.60 | 4.21 | 15, 54 | 13, 32 |
| 12, none | yes | 3.35 | 3.91 | 17, 49 | 16, 35 |
| 12, 0.4 | yes | 2.86 | 3.72 | 15, 36 | 15, 29 |
| 12, 1.2 | yes | 3.06 | 3.69 | 19, 61 | 17, 35 |
| 12, 2.5 | yes | 2.61 | 3.41 | 21, 50 | 17, 33 |
| 12, 1.2 (and 1.18 requests a step, not 1.35) | no | 2.68 | 3.30 | 23, 62 | 18, 36 |

In the lighter window from 22 s, a 7.2 ms cycle with a 0.4 ms nap met the gap's target (p99 21 ms), with
an acknowledgement p99 of 39. No setting on twelve nodes reached 25 ms for acknowledgements, even with a
4.8 ms cycle. We first landed the short nap, on runs too noisy to show its cost. A side-by-side run
with DBOS then gave 0.60 times its CPU. We chose 12 and 2.2: a step lasts seconds, and spare CPU is what
carries a fail-over. That is a real trade, and it leaves latency at about twice the first version's.

## Cycle and nap, a third time

A [cheaper router](router-cost.md) left some CPU to spend. `today --scale 0.5 --speed 2`, on 16 cores of a
faster machine with other work beside it, two rounds in turn:

| cycle, nap (ms) | CPU ms a step | ack p99 | free-slot gap p99 |
| --- | --- | --- | --- |
| 12, 2.2 | 2.47, 2.57 | 32, 29 | 32, 29 |
| 12, 1.0 | 2.64, 2.63 | 27, 23 | 27, 25 |
| 10, 1.5 | 2.47, 2.80 | 25, 26 | 25, 25 |
| 9, 2.2 | 2.80, 2.50 | 25, 26 | 27, 26 |
| 9, 1.0 | 2.78, 2.84 | 23, 24 | 26, 24 |

The nap is the cheaper thing to shorten, so it is 1 ms and the cycle 11. On separate machines at today's load
that took the acknowledgement's p99 from 29 ms to 22.

The next run at ten times was far slower than its rehearsal, and we blamed the short nap: eight workers were
waiting for eight cores. So a worker now reads its own wait for a core from the kernel, and as that rises
its nap grows to 2.5 ms and its cycle by a quarter. **The diagnosis was wrong.** The rehearsal's code was just as
slow on those machines ([ten-times](ten-times.md)). The change stays because it used 7% less CPU there, in one
run, but it made nothing quicker.

Timing every call of over 5 ms then found three more parts of the tail:

- **Archiving** held the log's syncs up for 8 to 12 ms at p99. See [storage](storage.md).
- **A compaction** writes twelve checkpoints of about 3 MB in a row, and each frame waited for its sync. That was
  about 1% of the time, which is just what a p99 sees. A frame now goes ahead of a large write.
- **The sweep for time-outs** read every job twice a second: 6 ms with the 9,000 of an overload. It now waits
  until the first can be due.

## What did not pay

- **Huge pages.** Chasing pointers in a test was twice as fast with them. A worker was not: 3.48 and
  3.60 ms a step with `malloc` on huge pages, 3.53 and 3.50 with its heap collapsed into them, and 3.65
  and 3.51 without.
- **Touching fewer cold entries** when trimming a log and counting steps. Kept, as it is no more code,
  but it is 1% of a worker.
- **Archiving every second instead of every four, or a 0.2 ms GIL interval,** to shorten the tail. Two
  runs each gave p99s of 44 and 69, and 68 and 82, against 67 and 47.
- **A 0.1 ms GIL interval**, again, in four alternating runs on a quiet machine: p99s of 47, 39, 59 and 50 against
  60, 39, 38 and 43.
- **Our own HTTP framing** halved the HTTP layer's cost, which is about 1% of a core. See [http-api](http-api.md).
- **An optimised Python build** (Debian's) took 3.06 ms in one run, where its neighbours took 3.6 to 4.7.
  That is the operator's choice and would help DBOS too, so no published figure uses it.

## Not tried

- **Sending eagerly to only 8 of 11 peers** would save a fifth of the frames, about 3% in all.
- **Two halves that send only to each other** would halve the frames at the same mean latency, but a
  commit would wait for the slowest of six, and the tail is what misses.
- **One leader for all shards** makes frames grow with N rather than N squared, but adds a hop to
  every commit, and makes one process the limit and its death a stall for every job.
