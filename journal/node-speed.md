# Where a node's time goes

## The problem

The target is half of DBOS's CPU for each committed step, summed over 12 nodes that each save every
record, with an acknowledgement p99 of 25 ms. The first version took 2.7 to 3.1 ms a step against
DBOS's 6.0, with a p99 of 39 to 51 ms. Then the better router began to ask for 1.2 to 1.4 answers a
step, and the cost rose to 3.5 ms or more. Current figures are in `docs/performance.md`.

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
half at the median follower. A cycle costs a frame to and from each peer, so its length is 0.6 ms for
each node: 7.2 ms for twelve, and next to nothing for one.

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
seconds, so we spend the milliseconds: the nap is 1.2 ms and the cycle stays. Three of the hops are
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

## Open: the acknowledgement tail came back

With the new router the p99 is 175 to 224 ms between 25 and 37 s after a cold start, against 43 to 48
for the first version. Twice as many jobs are in flight, and two things fall in that window on all
twelve nodes at once: a full garbage collection, and the first log compaction, which writes every live
job. We switched off each, and both, for one run apiece. The host was contended that time and the p99s
were 0.5 to 1.8 s, with both off the worst, so the test showed nothing. It needs repeating on a quiet
machine, by raising `_GROWTH` in `node/garbage.py` and `_SEGMENT_BYTES` in `node/disk/group_commit.py`.

A 9.6 ms cycle was also tried against 7.2, on a slow host where the workers were saturated: 4.9, 4.4 and
4.9 ms a step against 4.8, 4.9 and 4.8. A saturated loop sets its own pace, so that showed nothing either.

## Not tried

- **Sending eagerly to only 8 of 11 peers** would save a fifth of the frames, about 3% in all.
- **One leader for all shards** makes frames grow with N rather than N squared, but adds a hop to
  every commit, and makes one process the limit and its death a stall for every job.
