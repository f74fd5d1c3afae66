# What a small job costs, against 0.5.0

## The problem

In `cpu-overload`, three nodes on one core carried an eighth fewer jobs than 0.5.0 ([quicker-refusals.md](quicker-refusals.md#where-it-stands)).
The shared cores' speed drifted twofold between runs. So two clusters ran side by side for about a minute, and **swapped their cores every second**. Only the two halves of a pair can be compared.
Both had a stack sampler and counters. cProfile was of no use: it slowed the nodes so much that they refused nearly everything.

## Where it goes

Two pairs carried 94 and 53 jobs a second, against 0.5.0's 114 and 60. This is the first pair, for each job admitted.

| | 0.5.0 | before this change |
| --- | --- | --- |
| Steps; model requests | 5.51; 5.52 | 5.49; 5.47 |
| Submits, with the refused ones | 1.26 | 1.52 |
| Sealed pieces from peers | 4.5 | 5.3 |
| CPU, µs | 8,798 | 10,594 |
| `backends` | 1,536 | 2,015 |
| `routing` | 2,183 | 2,492 |
| `jobs` | 1,092 | 1,324 |
| `api` and aiohttp | 1,073 | 1,266 |
| `gateway`, `admission` and `eventloop` | 699 | 877 |
| `consensus` | 464 | 620 |
| `executor` | 305 | 446 |
| The rest | 1,446 | 1,554 |

**There is no single cause.** The mix of jobs is the same, and so were the batches of outputs in the second pair. Every layer costs a little more.
The scenario magnifies that: ticks, heartbeats and submits take their CPU however few jobs are admitted, and the jobs get what is left.

One node carried 72 jobs a second in both releases. That single pair still had thousands of jobs in flight, so it shows little.

## Each lever alone

| | jobs a second: without, with | |
| --- | --- | --- |
| A cheaper submit | 67, 73; 74, 77; 71, 76 | Kept. |
| No checks of the servers' lists of models, to see what they cost | 124, 124 | |
| A door that takes all of a tenant's jobs as alike | 64, 59 | Only a seventh fewer submits reached the leader. |

The cheaper submit has three parts, each too small to show in throughput. These are their shares of the profile, as medians of the three pairs.

| | before | after |
| --- | --- | --- |
| Plain steps skip the checks of graphs, images and models | 0.90% | 0.40% |
| `likeness` goes through the steps once | 0.63% | 0.38% |
| A connection borrows its socket once, to ask how long a request lay unread | 0.66% | 0.33% |

That is 1.1% of the CPU, and all handling of requests fell by 1.5 to 2.1 points. This would explain a gain of about 3%, so part of the measured 4 to 9% may be noise.

Three pairs with 0.5.0 then carried 82, 94 and 44 jobs a second, against 88, 105 and 52. About a tenth was still lost.

## Larger batches while jobs are refused

A second look at the profile found only shares of under 1%. But [a path costs most when it is entered](cold-caches.md), and each node still wrote its log 32 times a second, and took in outputs 19 times.
A refusal is a certain miss, so a cluster that refuses jobs for want of CPU should first give up some latency.

These pairs were offered 220 jobs a second for 42 s. Two identical builds carried 100 and 98.

| | jobs a second: without, with | |
| --- | --- | --- |
| A late cluster of three has the cycle of a larger one, 37.5 ms in place of 9.4 | 88, 99 | Kept, while jobs are refused. |
| 62.5 ms in place of 37.5 | 93, 93; 81, 84 | |
| A late executor gathers outputs for 125 ms in place of 50 | 92, 100 | Kept as 150 ms, while jobs are refused. Admissions rose by only 4%. |
| A stream gets a connection of its own only if it lasts for many turns of the loop | 111, 112 | Kept, since new connections fell from 0.88 a job to 0.25. |
| Python's usual switch interval of 5 ms, in place of 0.2 | 74, 70 | |

With all three, pairs with 0.5.0 carried 96, 107 and 95 jobs a second against 95, 108 and 83. The median acknowledgement took 199, 203 and 220 ms against 202, 180 and 212.
`busy` took 0.7, 1.5 and 0.5 s at p99, against 0.7, 0.5 and 0.5. On paper a step takes about 65 ms longer in such a spell, and its slot stands idle for 50 of those.
With no sampler, and 157 jobs offered a second for two minutes, three pairs carried 119, 108 and 118 against 115, 105 and 116. `busy` was then quicker at p99 in each.
**A small job's own path is no cheaper than before.** The batches only make up for it where CPU is the limit.
