# The speed of 0.8.0, against its targets

[The last table](where-the-time-goes-in-0.8.0.md) showed three things that were worse than in 0.7.0: the acknowledgement, a chat's longest pause, and job time. The first two are mended, at some cost in CPU. Job time is not.

Unless a section says otherwise, two commits ran in turn, three times each, on a 32-core AMD EPYC virtual machine with Python 3.11. The machine ran nothing else, but its host at times withheld up to nine cores. Such runs are named, and compare nothing.

## The targets

| | 0.7.0 | 0.8.0 | target | |
| --- | --- | --- | --- | --- |
| `real`: CPU a step, ms | 5.69 | 5.23, 5.63 | 0.45 times | **missed** |
| Acknowledgement p50, ms | 40 | 39, 44 | no worse | met |
| Acknowledgement p99, ms | 96 | 101, 118 | at most 150 | met |
| A chat's first token, added, p50, ms | 7 | 10, 10 | at most 20 | met |
| A chat's longest pause, p50, ms | 113 | 106, 106 | at most 110 | met |
| Missed, percent | 12.1 | 11.8, 12.0 | no worse | met |
| A finished chain's mean time, s | 27.5 | 28.7, 28.4 | no worse | **missed** |
| Acknowledgement p50 on three nodes at 5 jobs a second, ms | 6.4, 6.5, 6.3 | 6.7, 6.2, 6.4 | as quick | met |
| A live chat's CPU, over sglang-router's | 1.24, 1.12, 1.02 | 1.19, 1.02, 1.07 | 0.5 | **missed** |
| Streams on one core, of 5,000 offered | 2,879, 2,559, 2,839 | 4,531, 4,492, 4,522 | 5,000 | **missed** |
| Their tokens' delay at p99, ms | 1,149, 1,027, 1,798 | 120, 92, 129 | under 150 | met |
| KiB for each | 102, 106, 106 | 76, 76, 76 | 60 | **missed** |
| Good chats a second, of 1,000 offered | 18, 20, 21 | 87, 99, 80 | 80% of about 145 | **missed** |
| Good agents' turns a second, of 360 offered | 16, 18, 20 | 40, 47, 45 | 80% of about 70 | **missed** |
| Job time where a queue stands, over 0.7.0's | | [0.63 in small pools](#the-standing-queue-on-fresh-worlds) | half | **missed** |

The rows from the three nodes to the agents' turns are of `22f2e0ea`. They ran side by side on separate cores, and the host left them alone. That host was quicker than the one on which the floods' rates were chosen, so they were only five to seven times capacity.

## Where the time goes

This is `real --breakdown --rate 500 --warmup 35 --measure 20 --drain 85` on `59820bb2`, [counted as before](where-the-time-goes-in-0.8.0.md). The host withheld seven to nine cores from the first three of the six runs, which then refused 5 to 31% of their jobs. The table above has the other three.
The figures here are of the last run. Of its 10,185 measured jobs none was refused or failed, and 341 had not ended, which cuts the tail off.

A step took 5.6 ms of CPU, against a limit of 1.0 with the router. A chain took 28.4 s, against a limit of 17.3.

| seconds | chains: mean | p50 | p90 | p99 | last | machines: p50 | p90 | last |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Acknowledgement | | 0.044 | 0.068 | 0.12 | 0.18 | 0.049 | 0.049 | 0.049 |
| Until the first request | 0.050 | 0.047 | 0.071 | 0.11 | 0.19 | 0.051 | 0.052 | 0.053 |
| First attempts | 17.9 | 14.3 | 35.1 | 63 | 96 | 3.2 | 4.0 | 6.8 |
| Second attempts | 10.3 | 6.7 | 25.5 | 50 | 77 | 2.7 | 4.8 | 6.4 |
| Between steps | 0.21 | 0.17 | 0.33 | 0.91 | 5.3 | 0.043 | 0.052 | 0.13 |
| Notice | 0.040 | 0.032 | 0.068 | 0.095 | 0.16 | 0.041 | 0.042 | 0.042 |
| **Whole job** | 28.4 | 24.5 | 68.4 | over 100 | over 105 | | | |
| Its limit | 17.3 | 13.7 | 34.2 | 63 | 96 | | | |

| percent of the time | computing | kernel or sending | waiting for a core | on disk | idle |
| --- | --- | --- | --- | --- | --- |
| The leader | 67 | 13 | 14 | 3 | 16 |
| Followers, 11 | 24 | 5 | 13 | 3 | 63 |
| Executors, 9 | 58 | 10 | 2 | 0 | 31 |
| Workers that only answer the API, 3 | 11 | 2 | 5 | 0 | 83 |

The slowest 1% of chains were last for having more work. They made 11 requests of 9.5 s, against 7.9 of 3.6 s. Their servers were no slower than others, and they waited for the scheduler for 0.2 s.
The leader used 75 to 81% of a core, against 0.7.0's 71%.

## The final source

`4211279c` ran in turn with 0.7.0, with `--measure 30 --drain 100`. The host withheld 10 to 21 cores from the first three runs, which refused 39 to 98% of their jobs. These are the other three.

| | 0.7.0 | 0.8.0 | 0.8.0, disturbed |
| --- | --- | --- | --- |
| Cores that the host withheld | 0.18 | 0.02 | 0.70 |
| CPU a step, ms | 6.46 | 5.72 | 6.02 |
| Acknowledgement p50; p99, ms | 46; 139 | 47; 139 | 62; 442 |
| A chat's first token, added; its longest pause, p50, ms | 8; 112 | 11; 107 | 13; 113 |
| Missed, percent | 11.9 | 11.5 | 11.9 |
| A finished chain's mean time, s | 29.1 | 29.5 | 28.7 |

Over both benchmarks, then, **a step takes 0.89 to 0.99 times 0.7.0's CPU,** where it took 0.85 with the longer cycle, and a chain takes 1 to 4% longer. That rests on only two undisturbed runs of 0.7.0 and three of 0.8.0.

`real --rate 500` also ran once for its full ten minutes, on a machine that other work shared, and **missed the targets for latency there.** It verified 317,621 jobs, refused 0.7%, and missed 12.9%. One job failed, for a cause that we did not look up, and no leader changed.
A step took 6.1 ms of CPU. An acknowledgement took 116 ms at the median and 390 at p99, and a chat's longest pause was 130 ms. We cannot tell how much of that was the other work, and how much the run's length.

## What each change gains alone

These are runs of `real --rate 500 --warmup 35 --measure 12 --drain 1`.

| change | result | verdict |
| --- | --- | --- |
| A commit cycle of 25 ms at this load, and not 50 | The host spoiled five runs of six. In the sixth, an acknowledgement took 41 ms at the median, and steps were 55 ms apart. Earlier runs with 50 ms had 54 to 64 and 79 to 92. | Kept. Twelve nodes now reach 50 ms at about 45,000 jobs a minute. |
| Live text gathers for 75 ms, and not 85 | The host spoiled all six runs. | Not kept, since 80 is enough. |
| For 80 ms | The longest pause was 104, 103 and 102 ms, against 111 in that sixth run. | Kept. It makes 6% more pieces. |
| A chat runs where it was received, if its tenant hardly repeats prompts (`speed-of-0.8.0-chats-beside.patch`) | 4.96, 4.98 and 5.10 ms a step, against 5.11, 4.79 and 4.67. | Not kept. We had expected 5% less, since passing text between processes was a tenth of a profile. |
| A prompt's padding is sampled with no loop in Python | 39 µs a job against 94, in a tight loop. | Kept. It is too small to show in a cluster. |
| All shed heads share their encoded refusals | Encoding was 1.6% of a flood's profile. It was not timed afterwards. | Kept. |

The CPU that the first and third cost was not measured alone. The 50 ms cycle had [saved 6 to 8%](a-beat-that-follows-the-load.md) against 12.5 ms.

## What stands in the way

The profiles took the Python stack after each 2 ms of CPU, in one run each on a crowded machine. So trust only their shares.

**A step's CPU.** Three nodes ran `real` at 60 jobs a second, with the cycle held at 25 ms. A step made 2,100 Python calls, and no function of ours had over 3.2% of the CPU.

| router | streams | live text | consensus and links | log and archive | API and gateway | executor and leader | packing | the loop and timers |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 20% | 14% | 12% | 15% | 9% | 13% | 9% | 4% | 6% |

The interpreter has two thirds of it, and the kernel a sixth. Halving it means taking whole layers out of Python, or having fewer nodes apply every entry.

**A chat's CPU.** On one node a chat makes 4,200 Python calls. Reading and relaying its text in C takes 18%, and three quarters of all is spent outside the kernel. Most of the rest is what sglang-router does not do: deciding, committing twice, packing and reading the job back.

**Job time.** The scheduler's own gaps now add under 0.1 s more than in 0.7.0. The rest is second attempts, which keep the large model 99% full against 93%, for no fewer misses that these runs can show.
On the virtual clock, in the same world with short prompts and a quarter of the servers, the two routers agree: 31.4, 32.3 and 30.8 s against 31.3, 32.3 and 30.8, with that model over 99% full in both.
So it is 0.7.0 that leaves slots unused on real processes. We did not find out why, and did not make the router worse at filling them.

**Overload.** At 1,000 chats a second, refusing from the socket takes 15% of the core, of which a third is the two searches of each body. About one request is also decoded and refused for each that is admitted. So the flood leaves about 70% of the core, before any loss of batching.

A trace showed one more thing. Each process's door lets through a little more than it lately got admitted, so the process that does best keeps winning. That was the leader's own, with about three quarters of the jobs. It ran 22 to 96 ms late while the others ran 6 to 17, and its lateness sets the limit.

| two runs each, in turn, on a crowded machine | good chats a second, of 200 | of 1,000 |
| --- | --- | --- |
| Unchanged | 97, 90 | 51, 44 |
| The leader's process sheds all of its own | 81, 91 | 53, 48 |
| Lateness is held at 45 ms (`refusing-before-decoding-later-aim.patch`) | 109, 80 | 64, 47 |
| Both | 115, 108 | 65, 58 |

None was kept. The first gains nothing where the nodes share a core, and shuts out the leader's clients. The second gains no more than runs differ by, and lengthens every turn of an overloaded cluster. Together they gain a quarter, which is worth a trial at scale, but would not reach 80%.
The C library's `memmem` searches 400 KB in 88 µs against 209, which would free about 4% of the core in a flood of agents. It was not built.

**Streams.** With 4,500 streams the core is 93 to 97% busy, and admission refuses the rest. [Half of that is the kernel's](native-reader.md#lending-the-clients-socket), and a stream's text is still kept three times.

**Five of twelve nodes killed (C82).** `keelhaul chaos --scenario kill-minority --seed 801166` ran once, on `53819b5d`, while other work at times took up to half of the cores. It passed 32 of 34 checks. In the minute after the kill 58% of jobs missed, nearly all of them refused, and one acknowledgement took 2.8 s.
The cause is [the known one](one-worker-nodes.md#tolerating-late-executors): seven workers must carry a load that takes 9 to 10 cores on twelve nodes. Only less CPU a step can mend that. The scenario was not run again.

## The standing queue on fresh worlds

These are the row `long` on the virtual clock, with one seed, for the router of `53819b5d` over that of 0.7.0. Of the tuning worlds 700 to 715, which no row uses by default, we took the ten with the loosest deadlines, and called a queue standing if 0.7.0 kept every model 99.9% full.

| pool | worlds | mean time | p99 | misses |
| --- | --- | --- | --- | --- |
| About 6 servers, where a queue stands | 706, 707, 709, 711 | 0.67, 0.61, 0.57, 0.69 | 0.82, 0.60, 0.60, 0.77 | 0.94, 1.06, 1.10, 0.98 |
| The same, where none does | five others | 0.98 to 1.05 | 0.96 to 1.14 | 0.99 to 1.07 |
| About 19 servers and 3 routers | 714 | 0.27 | 0.20 | 1.00 |
| **Full scale:** 75 servers and 12 routers | 706, 707, 709, 714 | 1.00, 0.98, 1.01, 1.05 | 1.01, 0.97, 1.02, 1.13 | 1.01, 1.00, 0.99, 1.00 |
| The row `surge`, in small pools | all ten | 1.01 ± 0.01 | 1.01 ± 0.01 | 0.99 ± 0.02 |

**At full scale no queue stood under 0.7.0,** in the very worlds that had the longest in small pools. Its jobs took 19 to 40 s there, and not 64 to 99. So the price had nothing to do, and the target could be neither met nor refuted at that size. Each such run takes 10 to 17 minutes, and we tried no other worlds.
In small pools the price leaves 0.63 of the mean time and not half, for 1.02 times the misses. It aims at a queue of half a step for each slot, and no shorter one was tried on these worlds.
