# Where the time goes

This entry measures 0.7.0 (`15370c3d`) on the main job at full size, before the work on speed in 0.8.0.

- **A job takes 1.7 times its limit, and nearly all the excess is second attempts.** The scheduler's own gaps are at most 1.4% of a job.
- **A step takes 11 times the least CPU,** and the nodes' processes compute far more than they send or wait for a disk.
- **The slowest jobs had more work.** They met no slower machine and no fault, and they hardly waited.

## How it was measured

```sh
keelhaul bench cluster real --breakdown --rate 500 --warmup 35 --measure 30 --drain 100
```

That offers 30,000 jobs a minute to 12 nodes of two workers each, with 600 simulated servers. It ran six times, with the same seed, on a quiet 32-core virtual machine (AMD EPYC).
**Each figure is the median of the six runs,** unless it says otherwise. The runs cover the 15,163 jobs that were offered in the 30 s after the warm-up.
Seven in ten are chains of steps, and the rest are live chats. Every job that ended was verified, and none was refused or failed. No leader changed.

| run | 1 | 2 | 3 | 4 | 5 | 6 |
| --- | --- | --- | --- | --- | --- | --- |
| CPU a step, ms | 6.08 | 5.85 | 6.63 | 6.17 | 5.60 | 6.57 |
| Cores that the host withheld | 0.24 | 0.04 | 1.22 | 0.22 | 0.01 | 0.43 |
| Acknowledgement p99, ms | 105 | 86 | 164 | 160 | 72 | 156 |
| Mean time of a chain that ended, s | 28.3 | 28.6 | 28.9 | 29.1 | 28.8 | 29.0 |
| Jobs still running at the end | 350 | 349 | 369 | 337 | 328 | 362 |
| Misses, which include those jobs | 11.7% | 11.5% | 11.7% | 11.4% | 11.6% | 11.7% |

These runs have four weaknesses:

- **The tail is cut off.** 2.3% of jobs were still running 100 s after the last offer. Only the row "Whole job" includes them, at their age. A [smaller run](#the-whole-tail-at-a-twentieth-of-the-size) shows the rest.
- **The load stops before long jobs do,** so their later steps ran on an emptying pool.
- **The machines are processes** that share 32 cores and one disk. Nodes used 11.8 cores, servers 8.4 and clients 1.8.
- **The command had two flaws,** which are mended now but affect the figures marked † and ‡. See [what went wrong](#what-went-wrong).

## Time taken, beside the limit

| | measured | limit | ratio |
| --- | --- | --- | --- |
| A chain's time, mean | 28.9 s | 16.9 s | 1.7 |
| The same for the slowest 1% of those that ended | 110 s | 60 s | 1.8 |
| The nodes' CPU for a step, at 1,933 steps a second | 6.1 ms | 0.55 ms | 11 |
| The same, against a limit that includes today's router | 6.1 ms | 1.0 ms | 6 |

**A chain's limit** is the sum of its steps' quickest whole answers, as the servers timed them in the same run. A scheduler would reach it by asking once for each step, with no gaps.
It is not a strict bound. Fewer requests would make the servers faster, and a quicker answer is often a worse one, so a router that reached this limit could miss more jobs.

**The limit of CPU** comes from an earlier study, and was not measured again. The study timed each operation that a step cannot avoid, with cold caches, and multiplied by how often a step needs it.
Reading streams takes 155 µs, writing text and replies 112, unpacking inputs 75, replication 70, sending prompts 67 and archiving 65. The router alone adds 489 µs. The count leaves out TLS.

## Phases

The times are from clients' and servers' records, and not from the scheduler. The five phases after the acknowledgement add up to a chain's time. The acknowledgement overlaps the first of them.
"Second attempts" run from the end of a step's first request until the answer that the step waited for. "Notice" runs from the last answer until the client has the job.

| seconds for each chain | mean | p50 | p90 | p99 | last | the worst run's p99; last |
| --- | --- | --- | --- | --- | --- | --- |
| Acknowledgement | | 0.042 | 0.066 | 0.13 | 0.20 | 0.16; 0.35 |
| Until the first request | 0.047 | 0.042 | 0.066 | 0.13 | 1.2 | 0.36; 7.6 |
| First attempts | 17.5 | 13.4 | 35.8 | 70 | 122 | 71; 129 |
| Second attempts | 10.9 | 7.1 | 26.6 | 56 | 95 | 58; 97 |
| Between steps, with any wait for a slot | 0.18† | 0.15 | 0.26 | 0.47† | 25† | 1.3†; 31† |
| Notice | 0.17† | 0.030 | 0.069 | 5.2† | 28† | 5.8†; 39† |
| **Whole job** | 28.9 | **23.6** | **67.5** | **over 119** | **over 130** | |
| Its limit | 16.9 | 12.7 | 35.0 | 70 | 122 | |
| A live chat's first text | | 0.43 | 1.3 | 1.7 | 2.2 | 1.8; 4.7 |

The load never ends, so no machine finishes a phase once and for all. In the next table each machine stands for the mean time that the phase took on it, and the percentiles are over machines.

| seconds | machines | p50 | p90 | p99 | last |
| --- | --- | --- | --- | --- | --- |
| Acknowledgement | the 12 nodes, by which one took the job | 0.046 | 0.047 | 0.047 | 0.047 |
| Until the first request | the same | 0.047 | 0.048 | 0.048 | 0.048 |
| One first attempt | the servers that got one | 3.2 | 3.8 | 4.4 | 4.9 |
| One second attempt | the servers that got one | 2.7 | 4.6 | 5.4 | 6.5 |
| One gap between steps | the servers, by which one got the next step | 0.036 | 0.043 | 0.26† | 0.66† |
| Notice | the 12 nodes, by which one told the client | 0.17† | 0.22† | 0.25† | 0.25† |

No node lags in taking jobs. Servers differ partly by their model: the median server took 2.9 s a request for the small model, 3.7 for the medium one and 4.1 for the large one.
Those models had 43%, 85% and 94% of their slots in use.

## What the processes did

The figures are percentages of the 30 s under full load. Computing and kernel time come from each process's `/proc/PID/stat`, and the wait for a core from its threads' `schedstat`.
Kernel time includes sending and receiving. The threads' states were also sampled about 50 times a second: a process is **on disk** if any thread is in uninterruptible sleep, and **idle** if all are asleep.
Threads run side by side, so a row can add up to more than 100.

| | computing | kernel or sending | waiting for a core | on disk | idle | CPU of the processes: p50; p90; busiest |
| --- | --- | --- | --- | --- | --- | --- |
| The leader | 60 | 13 | 18 | 3.4 | 19 | 74 |
| Followers, 10 to 13‡ | 24 | 6 | 13 | 3.7 | 60 | 32; 33; 34 |
| Executors, 10 to 13‡ | 57 | 10 | 6 | 0.3 | 28 | 71; 73; 75 |

Every process also answers the API. An idle process waits for requests, for tokens, or for the next commit, and the samples cannot tell which.
The leader was idle for 30% of the quietest run, and for **5% of the run that the host disturbed most**. It is the one process whose work this cluster cannot spread.

## Why the slowest were slowest

| means | all chains | the slowest 1% that ended | so it was |
| --- | --- | --- | --- |
| Steps; requests | 5.4; 8.2 | 6.7; 11.3 | more work |
| One request | 3.6 s | 11.1 s | more work, since the next row shows no slower server |
| Other jobs' requests on the same servers, against their model's mean | 1.00 | 1.00 | not a slower machine |
| Requests that were cut off | 0.3% | 0.2% | not a fault |
| Until the first request, between steps, and notice† | 0.40 s | 0.51 s | not waiting for the scheduler |
| Waiting for a second attempt to be sent | 0.05 s | 0.06 s | not waiting for a slot |
| First attempts; second attempts | 17.5; 10.9 s | 62.7; 46.6 s | the same mix, four times over |

The servers' records hold no token counts, so "more work" is inferred: the same servers, at their usual pace for others, took three times as long over these jobs' requests.

## What follows

1. **Saving CPU will not make jobs faster.** It lets the same machines carry more. The nodes are busy, not waiting, so each process must do less for a step.
2. **Only the router can shorten jobs.** Second attempts take 38% of a chain's time. They buy right answers, so any change must be judged by misses.
3. **Moving or repeating slow work would not shorten the tail,** since no machine is slow.

## Limits and hard cases

Earlier studies of 0.7.0 measured everything in this section. **These are their figures, each from a single run,** and none was repeated for this entry.

**What a step's CPU is spent on.** In a profiled run at full size, a step took 7.0 ms: replication 1.27, the router 1.26, model streams 1.03, live text 0.92, the API 0.68 and the event loop 0.68.
No function was hot. The cost was the 1,559 Python calls of a step.

**On separate machines,** 12 nodes of 8 cores and 48 runners carried 300,000 large jobs a minute, and refused none after the first 30 s. They refused 3.4% of 300,000 small jobs, and 10.5% of 600,000, with 16 partitions.
The nodes gave way first, though no process was full: leaders waited for a core behind the followers of other partitions. With no jobs at all, that cluster used 40 cores.

The hard cases below ran on six busy cores, mostly with three nodes, so their ratios say more than their times.

| traffic | what happened | cause |
| --- | --- | --- |
| Agents' sessions on four partitions | 53% of prompt tokens were cached, against 95% on one partition. | Each turn gets a random partition, and each router has its own index of prefixes. |
| Prompts of 400 KB among short ones | 49% of short prompts had a token within 1 s. A simple rule reached 100%. | Routing counts slots, and not KV memory. |
| Long reasoning through a rolling restart | All 60 chats broke, and 2.2 million tokens were wasted. | A step cannot resume. |
| 40,000 tokens of reasoning, with default settings | The job timed out at 900 s, and needed 810. | Attempts were discarded at the default limits on output. |
| 500 adapters | A call took 306 ms of CPU, against 16 with one model, and 74% were refused. | Every model is scanned for each model. |
| A session that grows to 1 MB | Each node wrote 88 MB. | Every turn is stored whole. |
| Ten times what the CPU carries | Good calls fell from 70 a second to 16. | A body is read and decoded before it can be refused. |
| 10,000 live streams on one node | It carried 1,475. A bare Python relay carried 5,000. | The cost is spread over the whole path of a token. |
| Zones 60 ms apart | A session's first token took 391 ms. | A call needs several round trips, and placement ignores zones. |

## What went wrong

† **A second attempt that was given up counted as a gap.** The command ended a step at its last whole answer. But near a job's deadline the router closes a running second attempt and uses an earlier answer,
and that attempt's time then fell under "notice" or "between steps". The smaller run in the last section showed this: each of its 14 notices of over a second was such an attempt.
The flaw inflates the marked means and tails, and takes at most 0.35 s from the mean of second attempts. The smaller run had no long gap between steps, so the 25 s at full size may be this flaw or a real wait for a slot.
The full size was not run again.

‡ **Roles were told apart too coarsely.** The command took any process with a file open in its node's folder for a follower, and every worker holds that folder's lock.
So one or two workers that only answered the API were averaged with the 11 followers in three runs, which lowers that row. In two other runs, one follower also ran steps and was averaged with the executors.
Run 3 had exactly 11 followers and 12 executors. Its followers' shares were 27, 7, 20, 5 and 50, and its executors' 58, 10, 10, 0 and 19, but the host disturbed it most.

## The whole tail, at a twentieth of the size

One run with the settings `--nodes 1 --workers 1 --scale 0.05 --rate 25 --warmup 30 --measure 50 --drain 270`, on three cores of a busy machine, let all but one of 1,288 jobs end. It missed 9.4%, so the jobs that were cut off probably add about two points to the misses at full size.
Its 920 chains took 22 s at p50, 59 at p90 and 155 at p99, and the last over 291. Mending the flaw (†) took its notice from 5.7 s at p99 to 0.026, and from 26 s at the last to 0.053.
The slowest 1% took 201 s against a limit of 112. Their requests took 17.6 s each, against 3.9 for all chains, on servers of the usual pace. So the end of the tail has the same cause as the part that the full-size runs saw.
