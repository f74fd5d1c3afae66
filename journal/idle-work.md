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

That missed the target of 10 cores for the second row by far. A node's process costs 87 ms a second there, against 42 in the first row.

## Links that carry nothing

A profile of idle processes was flat. The kernel took an eighth, and each end of a message cost about 0.1 ms in cold caches. So we counted the messages of the large cluster from the code:

| a second, with 12 nodes, 240 runners' workers and 16 partitions | messages before | what became of them |
| --- | --- | --- |
| Keep-alives of links on standby | 15,000 | Left to the kernel. The links that are in use already show a lost machine. |
| Leaders' pings, their answers, and holders' statuses | 22,000 | Only the dealer's are left. A process with no jobs puts its links to other leaders on standby, and they stop asking. |
| Keep-alives to the first partition, and to a process's own node | 16,000 | Only a machine's first worker keeps the first kind awake. |
| Heartbeats | 6,000 | Kept, since a paused leader must be noticed in 0.5 s. |
| Polls for the settings | 3,500 | Kept, as above. |
| Probes of 12,000 servers | 7,000 | Kept. A dead server must show within 5 s, and only its holder probes it. |

- **A holder may rest too.** We first spared only executors with no slots, but every runner's worker holds some. The dealer still hears each, and its roster tells the other leaders of a lost one. The price is that a leader asks before it places the first job on a process that has rested.
- **An idle follower skips four reviews in five.** It only checks that its leader has spoken since the last tick, and answers. A missed heartbeat or any write brings back the full review.
- **An idle process has one period for its timers,** 0.25 s, and waiters for one period share a timer.
- **A node that its leader does not hear is dialled every 10 s,** and at once when it is heard again. With five nodes dead, 35,000 links would each have dialled seven times a second.

Old and new ran at the same time on the same four cores, once, since the machine's speed varied by half from minute to minute. The cluster had five nodes with eight partitions, two runners of four workers, and 400 servers. The changes were not measured apart.

| each process, a second | CPU, ms | wake-ups | writes |
| --- | --- | --- | --- |
| A node's, before; after | 35.6; 24.8 | 68; 54 | 98; 42 |
| A runner's, before; after | 21.3; 8.4 | 56; 21 | 39; 10 |

Here a fifth of the nodes' processes lead, and still tick twenty times a second. What is left of a node's process is its ticks (31%), messages (22%) and the executor (8%).

On separate machines the large cluster then used **10.5 + 4.2 cores in one run and 7.0 + 3.8 in the next, against 15.8 + 10.2 and 17.7 + 11 before. The target is 10.** Each run had other machines, of unequal speed, and a later build.
The heartbeats, probes and polls of the table are what stands in the way, and each keeps a promise about time.

### Fail-over

Five nodes with two partitions were left idle for 17 s. Then both leaders' nodes were stopped or killed, and ten jobs were submitted at two others at once. These are the seconds until the last was acknowledged, in three rounds with both releases on the same cores.

| | 0.7.0 | now |
| --- | --- | --- |
| Stopped | 0.54, 0.55, 0.56 | 0.57, 0.52, 0.51 |
| Killed | 0.09, 0.10, 0.08 | 0.07, 0.13, 0.09 |

## Separate roles gained nothing

A prototype had a node's log-keeping worker close its API port once the node was ready, so that its other worker answered every client. These are three rounds in turn of `real --rate 500 --warmup 28 --measure 10`, with two workers a node.

| | CPU a step, ms | acknowledgement p99, ms | first token to client p99, ms |
| --- | --- | --- | --- |
| Both answer | 5.49, 5.80, 5.65 | 109, 116, 108 | 40, 34, 47 |
| Only the worker that runs jobs | 5.90, 5.71, 5.28 | 154, 119, 112 | 57, 53, 40 |

The means are equal and the tails are longer, so it was not kept. The study's gain came with chats that ran in the process that received them, which this prototype did not arrange. Try it again together with that.
