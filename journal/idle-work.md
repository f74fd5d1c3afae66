# Work that does not depend on the load

## The problem

On separate machines, twelve nodes and 240 runners' workers with 16 partitions used 40 cores with no jobs, and half of a load cost 72% of its CPU. A study fitted this model to twelve idle clusters:

| idle cost of a | ms of CPU a second | number in that cluster |
| --- | --- | --- |
| Process | 16 | 432 |
| Copy of a partition | 19 | 192 |
| Link between copies | 0.95 | 2,112 |
| Link from any other process to a copy | 0.32 | about 54,000, and 83,000 once every process serves every partition |

So the last row is the largest, and it grows with processes times partitions times nodes.

## Links

| option | verdict |
| --- | --- |
| Links only to the leader and two followers | A process must dial the new leader during a fail-over. If its three nodes are all among five that are cut off, it hears of nothing until those links time out. Ruled out by reasoning. |
| Links to a majority | It always hears, but this saves only two fifths. |
| TCP's own keep-alives | They do not show a stopped process, and end at any proxy. |
| **Keep every link open, but put the unused ones on standby** | Chosen. A new leader writes to an open connection, as before. The price is the descriptors and memory of those connections. |

A link on standby would take 25 s to show a lost machine. So the links to the first partition stay awake and speak for their machines, and each leader speaks for its followers' workers.
A link on standby is also left out of the loops that ran for every link on every tick.

Five nodes, two partitions and a runner were left idle for 12 s, and then cut apart. These are single runs of real processes, in seconds from the cut.

| what is cut off | | 0.7.0's links | standby |
| --- | --- | --- | --- |
| A leader and one more node, three times | The last of ten submits is acknowledged | 0.84, 0.78, 0.76 | 0.77, 0.78, 0.75 |
| | Reads that went to a lost node, of six | three, at 3.2 to 3.4 | one, at 3.7 |
| The runner | Its last request is refused | 4.6 | 5.4 |

Half of those submits were sent at 0.7 s, so the first row shows only that neither is slower than that.

## Timers

A profile of an idle follower had its 50 ms tick at 47%, the rounds of its meshes at 9%, and the address book, which it built ten times a second, at 7%.

- A quiet follower ticks once for each heartbeat, until it misses one of its leader's.
- The address book, and whom to dial, are worked out only when what they follow from changes.
- An idle process measures its load half as often, and timers that slept by themselves now share the others' wake-ups.
- Only the first partition runs a coordinator, only a recovering copy polls for verdicts on disks, and only the first worker has a thread that watches the folder.

**The polls for the settings stay.** They were 3% of an idle node's process and 5% of a runner's, with about as much again at the node that answers. A held request could save a little over half of that.
But it would spend half a second of the 4.5 s for which keys stay valid, and would delay news whenever the node that holds it is paused.

## What it gains

Seven nodes with four partitions, and two runners of four workers, ran once for each step on four cores that other work shared. These are ms of CPU a second for each process.

| | a node's | a runner's |
| --- | --- | --- |
| Before | 48 | 21 |
| With quiet followers | 40 | 19 |
| With standby and the timers too | 30 | 16 |

Standby and the timers were not measured apart. The next runs are of `benchmarks/partition_cost/idle.py` with twelve nodes, once each, on 32 cores that ran nothing else.
By then every process served every partition, which adds links and removes routers, so they compare whole releases.

| cores of the nodes + the runners | 0.7.0 | now |
| --- | --- | --- |
| `--partitions 8 --runners 12 --servers 6000` | 7.1 + 2.2 | 4.1 + 1.7 |
| `--partitions 16 --runners 48 --servers 12000` | 24 + 16, on separate and slower machines | 16.7 + 8.8 |

**The target of 10 cores for the second row is missed by far.** A node's process costs 87 ms a second there, against 42 in the first row. We have not profiled that.
The machine was four fifths busy, so hyper-threads and cold caches may explain a part. The rest must grow with the guests. The first suspects are these, which we did not measure:

- Every process is now attached to every leader, so about 6,900 links stay awake and carry pings.
- Every node's process dials every copy too, and reviews its links on standby every 2 s.
- Each runner's process probes the health of the first partition's twelve copies every 2 s.

## Separate roles gained nothing

A prototype had a node's log-keeping worker close its API port once the node was ready, so that its other worker answered every client. These are three rounds in turn of `real --rate 500 --warmup 28 --measure 10`, with two workers a node.

| | CPU a step, ms | acknowledgement p99, ms | first token to client p99, ms |
| --- | --- | --- | --- |
| Both answer | 5.49, 5.80, 5.65 | 109, 116, 108 | 40, 34, 47 |
| Only the worker that runs jobs | 5.90, 5.71, 5.28 | 154, 119, 112 | 57, 53, 40 |

The means are equal and the tails are longer, so it was not kept. The study's gain came with chats that ran in the process that received them, which this prototype did not arrange. Try it again together with that.
