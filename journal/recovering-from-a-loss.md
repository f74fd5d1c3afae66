# Refusing no more than a shortage of CPU requires

## The problem

On separate machines, after five of twelve nodes had been lost for 40 s, half or more of the jobs were refused for 40 s after
they returned. `benchmarks/saturation/recovery.py` rehearses that with five slowed nodes, of which two are killed. There the
old controller refused 42 to 62% of jobs for 15 s, and the same three nodes then ran the whole load for a while with none refused.

## Causes

- **The limit fell by a fifth each second at twice the aimed lateness,** while only a twentieth of the jobs end in a second. So
  it refused everything from the busy tenants, long before the effect could show.
- **The signal was the mean over executors,** and a few that are catching up read as 200 ms late. This is an inference: the
  separate machines were not run again.
- **The leader's own queue of steps counted as everyone's.** Its executor lagged up to five times as much as another.

## The design

The limit is on all jobs, and spares a tenant within its weighted share of it. It falls by admitting `√(aim / lateness)` of a job for
each that ends, and quickly only near the worst lateness, where clients begin to repeat requests. As soon as the processes
are punctual it is at least the jobs in flight, so a spell leaves no debt. It follows the median executor and the leader's timers. A
lost node counts as a rush, like a take-over.

Both controllers in the same build, at the same time, on a machine with twice as many busy processes as cores. One run:

| 190 servers; refused | While two were down | First 10 s after | Next 15 s | Last 5 s | In all |
| --- | --- | --- | --- | --- | --- |
| before | 80% | 50% | 52% | 35% | 50.1% |
| now | 62% | 62% | 17% | 3% | 37.4% |

Three nodes could not carry that load. With 110 servers, which they can, the new controller refused nothing, during the loss or after it.
Before the lost node's rush was added, runs at 170 servers one after another refused 11.6% (the old controller), 11.3% and 15.8%. The
machine's speed varied by more than that, so only the pair above compares.

## Busy replies are still slow

The aim is 100 ms at p99 under ten times capacity. Three to five nodes on a crowded machine gave 157 to 468 ms, and twelve were not run.
At the same time as 0.3.0, on three nodes with 100 servers, the p50 was 122 and 131 ms against 63 and 79, and the p99 was **329 and 320
against 194 and 288**. It ran 5% more steps. Smaller batches of outputs and shorter runs of starts changed the p99 by a tenth at most.

A keyed refusal needs a read index, which is four hops and two or three commit cycles. Timers alone ran 30 to 100 ms late at p99, in
turns that were spread over outputs, requests and replication with no single cause. Refusals at the door were seldom much quicker than the leader's.

| Tried, and dropped | p50, p99 in ms | Beside it, or just before |
| --- | --- | --- |
| Outputs handed over in slices of a turn | 103, 267 | 64, 250 |
| The same with 2 ms turns and no longer commit cycles, at 13% fewer steps | 68, 188 | 64, 250 |
| Followers ask for a read index without waiting for a longer cycle | 64, 159 | 68, 157 |
| That, no longer cycles at all, and batches of 10 outputs | 54, 159 | 68, 157 |

A lease would remove the read index, but would rest safety on clocks. The idea that is left is to meet a shortage of CPU by
using fewer slots. Turns would shorten at once, and the router's queue and its limit on length would do all the refusing.
