# One admission controller, and a flood at a single leader

## The problem

After leaders and executors were split, five things refused work outside the router: a limiter in each
partition, another in each executor, a rule for text, a rule for disks, and a throttle in the process that
kept the partition. The two limiters each ran a timer to measure the same process's lateness. A runner or a
sibling worker sent a whole flood on to a node before anything refused it.

## The design

| part | job |
| --- | --- |
| `admission/load.py` | One signal for each process. Second drafts, commit batching and the controller all read it. |
| `admission/account.py` | Each tenant's jobs and text in a partition. |
| `admission/controller.py` | At the leader: disks, memory, then a limit on jobs that follows the later of the leader and the mean of its executors. |
| `admission/door.py`, `intake.py` | In the process that was called: repeat the leader's refusals, and pace what is sent to it. |

The mean was chosen over the worst executor because one slow machine should get fewer jobs, not get jobs
refused for everyone. The router still decides whether the servers have room.

## Measurements

`measure_steady` with `Setup(load=10, warmup_s=20, measure_s=15)`: 12 nodes of one process, 600 servers and
7,143 keyed offers a second, on 32 cores that ran nothing else. Release 0.3.0 ran alternately. The host's speed
drifted by a factor of two within a series, so only neighbours compare. Every run:

| series | design | busy p99, ms | steps a second |
| --- | --- | --- | --- |
| 1 | 0.3.0 | 781, 417, 585 | 2,686, 3,296, 4,242 |
| 1 | `62c1ab2`: three offers passed for each job admitted | 2,153, 190, 713 | 1,306, 1,824, 2,404 |
| 1 | the same without longer commit cycles under load | 14,395 (first round) | 221 |
| 1 | 1.2 offers passed | 428 (second round) | 3,449 |
| 1 | both changes | 292 (third round) | 2,764 |
| 2 | 0.3.0 | 395, 374, 388 | 2,567, 4,386, 5,017 |
| 2 | `1861f8a`: 1.5 offers when short of CPU; no executor in the leader | 11,659, 674, 1,150 | 889, 3,164, 3,365 |
| 3 | 0.3.0 | 679, 881, 525 | 1,737, 2,740, 3,651 |
| 3 | **`a205e85`: and a window for each read index** | 462, 609, 655 | 2,394, 3,157, 2,629 |
| 3 | the same, aiming at 12 ms of lateness in place of 30 | 168, 300, 274 | 1,322, 2,584, 1,945 |

**The leader was the bottleneck.** In series 1 it was at 98% of a core and the others at 71%. Every passed offer
costs it a call, a look-up and a trip to an executor. So the leader now tells the doors how many offers it wants:
three when it has CPU to spare, for the routers to choose among, and 1.5 when it has not. At 1.2 a test found the
door passing less than there was room for.

**Two runs collapsed.** A door learns only from refusals. When the first seconds of a flood made the leader's turns
so long that every call timed out, no refusal came back, and clients' repeats kept it so. Twelve leaders had each
met a twelfth of the flood. The options were:

- A fixed bound on submissions in flight. A disk that takes 1.4 s to sync would fill it at the usual load. Not built.
- A token bucket at the leader. It would refuse the backlog that arrives after a fail-over. Not built.
- A window that each read index opens again. It follows the leader's CPU and not its disk, and it queues before it
  refuses. None of the six runs with it collapsed.

A profile of the leader also showed 7% going to a scan of the uncommitted log for each refusal, which grew with the
very backlog that it caused. That scan is now incremental.

**The target of 100 ms is missed.** A keyed refusal needs a read index, which takes several turns at two or more
processes, and admission fills each process until its timers run 30 ms late. Aiming at 12 ms about halves the p99 and gives
up 18 to 45% of the steps, and still misses. The miss rate comes first, so the aim stays.

**Fewer jobs complete in such a flood than with 0.3.0**: 13,000, 17,200 and 14,700 in series 3, against 13,800, 21,600
and 25,900. The cause was not isolated. Routers choose among half as many offers, and made 1.1 to 1.2 requests a
step against 0.9 to 1.0. On three nodes with 100 servers, on a machine loaded up to twice over, the p99 was 462, 461
and 450 ms against 658, 674 and 277, and steps were 0.72, 0.81 and 0.75 of the release's. The third of those runs kept
second drafts off through dips in the load signal, which changed nothing and was dropped. A profile showed no hot spot.

## A runner's requests

A runner could talk to leaders itself, which would need each shard's leader and term at every runner. It relays to
any node instead, as a node's workers already did to one another. The extra hop falls on followers.

A request moves to another node only when its node refuses it or the connection closes, which takes 3.5 s of
silence. Moving sooner, on suspicion, would let a slow node create a job again after its client had deleted it.
Choosing the node with the fewest requests outstanding keeps all but one or two away from a paused node, with no pings.

## The HTTP layer's CPU was not cut

At a steady load on three nodes, aiohttp, the API and the code that finds and renders jobs together held the
interpreter for 12% of its samples, spread thinly. Sharing the limits among tenants
added about 12 µs to a request of 100 (`benchmarks/api/request_cost.py`, one series on a crowded machine). The one
known way to halve the cost is [a server of our own](http-api.md#llhttp-without-aiohttp-built-and-dropped), worth about 40 µs
a job.
