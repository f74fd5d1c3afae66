# The comparisons with earlier releases

**Problem.** The pages in `benchmarks/` led with tables of one old release against another, so a reader could not tell what today's product does.
Those pages now give each current figure once. This entry keeps the tables that they dropped, as they stood. Figures that name no release are from 0.6.0.

## Performance

### 0.7.0 against 0.6.0

`real --rate 500 --warmup 25 --measure 35 --drain 280`, three runs each, in turn, with `c4f69697` for 0.7.0. The host disturbed all but one run, by different amounts,
so these show no difference in misses or job time, and cannot rule one out. Figures further down that name no release are from 0.6.0.

| | 0.7.0 | 0.6.0 |
| --- | --- | --- |
| CPU that the host withheld | 509, 85, 324 s | 340, 390, 9 s |
| Misses | 24.0, 10.0, 10.3% | 16.4, 11.0, 10.3% |
| Jobs refused | 12.1, 0, 0% | 4.0, 0, 0% |
| Mean job time | 24.1, 26.6, 25.8 s | 24.5, 25.5, 25.6 s |
| CPU a step | 5.79, 6.70, 6.84 ms | 6.06, 6.34, 5.94 ms |
| Acknowledgement p99 | 791, 155, 346 ms | 788, 710, 86 ms |

### Cost and latency

The next four tables each give three runs at 30,000 jobs a minute, on 12 nodes and 600 servers. The releases ran in turn, with default settings: a node of 0.6.0 has two workers on this machine, where 0.5.0 has one.
In the first three, **misses** count only admitted jobs that were both offered and due within the measured time. Those have short deadlines, and miss less often than jobs as a whole.

#### Realistic jobs

`real --rate 500 --warmup 35 --measure 60 --drain 5`. The machine's host disturbed 0.5.0's first run a little.

| | 0.6.0 | 0.5.0 |
| --- | --- | --- |
| CPU a step | 5.66, 5.27, 5.36 ms | 5.99, 5.81, 5.99 ms |
| Requests a step | 1.47, 1.40, 1.47 | 1.06, 1.13, 1.21 |
| Jobs refused | none | 7.2, 3.1, 3.0% |
| Misses | 9.8, 9.2, 9.8% | 15.8, 13.6, 12.4% |
| Acknowledgement p50; p99 | 39, 35, 32; 91, 73, 69 ms | 245, 169, 108; 1,132, 642, 446 ms |
| Free-slot gap p50; p99 | 40, 35, 33; 81, 72, 69 ms | 260, 195, 123; 1,236, 708, 513 ms |
| A chat's first text, p50; p99 | 0.39, 0.41, 0.39; 1.9, 1.8, 1.9 s | 0.83, 0.71, 0.52; 2.3, 2.0, 1.8 s |
| Its first token, from server to client, p50; p99 | 6, 6, 7; 39, 36, 35 ms | 164, 117, 73; 993, 532, 364 ms |
| A chat's longest pause, p50; p99 | 111, 106, 81; 138, 136, 135 ms | 289, 269, 199; 1,212, 801, 685 ms |
| Memory of the largest node | 532, 537, 553 MiB | 346, 403, 369 MiB |

A step takes 0.89 times 0.5.0's CPU, which misses the target of 0.5.
Each chat there begins a conversation. Later turns cost more, since their text usually [crosses between processes](../docs/architecture.md#live-text).

#### With five nodes killed

The same with `--kill 5`, which kills them as the measurement begins. The host disturbed 0.5.0's first run, and 0.6.0's a little.

| | 0.6.0 | 0.5.0 |
| --- | --- | --- |
| Jobs refused | none | 60, 32, 46% |
| Misses | 12.1, 11.8, 10.2% | 18.3, 15.9, 13.9% |
| Jobs failed | 327, 322, 219 | 236, 141, 430 |
| Acknowledgement p50; p99, with the fail-over | 80, 74, 48; 1,450, 950, 1,084 ms | 308, 377, 426; 1,244, 1,324, 1,794 ms |

That meets the target of under 1% refused. Misses rise by 2.4, 2.6 and 0.5 points, and the target is one. The table counts a live chat as failed if its stream ended in [`stream_superseded`](../docs/api.md#streaming), though its job went on. Those releases could not [continue a stream](../docs/live-streams.md).

#### An event for each token

`token-chunks --warmup 35 --measure 50 --drain 10` is `today` with an event for each token. The host disturbed 0.5.0's first run a little.

| | 0.6.0 | 0.5.0 | ratio of medians | target |
| --- | --- | --- | --- | --- |
| Acknowledgement p99 | 40, 39, 42 ms | 918, 271, 371 ms | 0.11 | 0.2 |
| Free-slot gap p50 | 27, 26, 27 ms | 176, 89, 108 ms | 0.25 | 0.3 |
| CPU a step | 3.60, 3.54, 3.59 ms | 4.10, 4.06, 4.06 ms | 0.88 | |
| Misses | 9.4, 9.0, 8.7% | 12.5, 9.8, 11.0% | | no higher |
| Cores of the simulated servers | 8.2, 8.0, 8.0 | 18.2, 17.9, 18.0 | | |

On one machine the servers also pay for the nodes' side of TCP. So 0.5.0's runs nearly fill the 32 cores, and its times might be shorter with servers elsewhere. Neither release was run for ten minutes.

#### Against the first version

`today --warmup 35 --measure 45 --drain 100`, against the tag `first-version`. The host disturbed 0.6.0's first run.
Here misses are of all jobs offered after the warm-up. Those still running after the drain count as misses, and are left out of the job time.
The command prints misses and job time only if at most 0.2% are still running, so give it a longer drain to see them.

| | 0.6.0 | first version |
| --- | --- | --- |
| Misses | 12.2, 11.9, 11.6% | 26.6, 25.5, 25.8% |
| Mean job time | 27.5, 26.9, 27.1 s | 15.5, 15.6, 15.5 s |
| Jobs still running | 1.6, 1.7, 1.6% | 0.4% in each |
| Requests a step | 1.45, 1.46, 1.45 | 1.01 in each |
| CPU a step | 4.04, 3.43, 3.36 ms | 2.89, 2.89, 2.87 ms |
| Acknowledgement p50; p99 | 29, 17, 17; 114, 36, 34 ms | 14, 15, 14; 31, 32, 30 ms |
| Free-slot gap p50; p99 | 36, 24, 23; 123, 46, 44 ms | 11, 11, 11; 20, 21, 20 ms |
| Memory of the largest node | 410, 407, 412 MiB | 199, 198, 199 MiB |

Misses are less than half as many. In return, jobs take three quarters longer, and a step takes a fifth more CPU.

#### Figures from earlier releases

On 0.5.0, a write after 5 of 12 nodes were killed, the leader among them, took 0.11, 0.13 and 0.12 s (`benchmarks/cluster_changes.py kill`). With `pause` it took 0.63, 0.68 and 0.65 s.
This table, and the sections on changes and runners, were measured on 0.4.0 with `today`'s jobs. That release took about a sixth less CPU than 0.5.0 for such a step.

| | |
| --- | --- |
| `idle`: those nodes with no jobs | 0.39, 0.39, 0.36 cores in all |
| `nodes-1`: one node at 100 jobs a second. CPU a step | 2.42, 2.54, 2.11 ms |
| `flood`: steps a second that 12 nodes carry on 12 cores | 7,264, 7,344, 8,277 |
| The same for one node on one core | 1,224, 1,121, 1,363 |
| `waiters`: 87,000 waiting clients. Last token to client, p99 | 75, 64, 71 ms |
| `benchmarks/draft_latency.py --streams 5000`, 3 nodes. First token to client, p99 | 53, 40, 33 ms |
| The same with `--nodes 12 --through chat` (one run) | 31 ms |

When CPU is the limit, acknowledgements take up to 0.8 s at p99. Later tokens of those 5,000 streams took 1.4 to 1.6 s at p99 on 3 nodes, and 0.4 s on 12.

### Past the limit of CPU

`cpu-overload` puts three nodes on one core, and finds their peak: the most small jobs that they acknowledge within 250 ms at p99. It then offers twice that for five minutes.
These are three runs each, side by side. The peaks were 66, 79 and 86 jobs a second for both releases.

| | 0.6.0 | 0.5.0 | target |
| --- | --- | --- | --- |
| Jobs carried a second | 113, 107, 109 | 109, 103, 109 | 95% of the peak |
| `busy` p50; p99 | 167, 165, 171; 364, 387, 386 ms | 166, 171, 169; 402, 451, 420 ms | 250 ms at p99 |
| Refusals after the surge has ended | for at most 0.14 s | none | for under 5 s |
| Offered 200 a second (`--rate 100`): jobs carried | 101, 101, 97 | 95, 101, 96 | |
| `busy` p99 | 405, 482, 452 ms | 440, 427, 419 ms | |

While jobs are refused for want of CPU, commits go out up to 37.5 ms apart, and outputs gather for up to 150 ms. The larger batches make room for more jobs.

### Live chats

`benchmarks/peers/live_chats.py --rate 50 --seconds 12` sends chats of 4 KB through one process on one core, with an event for each token. These are three runs in turn.
sglang-router forwards every token and saves nothing. Keelhaul saves each chat, and [gathers tokens](../docs/model-servers.md#how-streams-are-read).

| | CPU a chat | a chat's longest pause, p50 |
| --- | --- | --- |
| sglang-router 0.3.2 | 8.5, 10.0, 9.0 ms | 17, 17, 17 ms |
| keelhaul | 10.4, 9.3, 9.7 ms | 51, 50, 51 ms |
| 0.5.0 | 15.0, 15.5, 16.1 ms | 97, 120, 124 ms |

That is 0.9 to 1.2 times the router's CPU, and the target is 0.5. With `--rate 30 --seconds 12 --nodes 1 3`, three nodes together took 17.1, 16.3 and 18.2 ms a chat, and one took 11.3, 11.1 and 11.0.
So three cost 1.47 to 1.65 times as much, and the target is 1.5.

On 0.8.0, a chat takes 1.0 to 1.2 times the router's CPU. One node on one core carries 3,500 to 4,000 live chats of 30 tokens a second, with 75 KiB for each, if it both runs them and serves their clients without TLS. Their tokens are 120 to 149 ms late at p99. The target is 5,000 in 60 KiB, and [the journal](native-reader.md) has the method and what stands in the way.

### Changes and faults under load

`benchmarks/cluster_changes.py`, with 150 servers and 125 jobs a second, on a shared machine. No job was refused, failed or
lost. Each change ran beside a control, with 13,600 jobs, so chance alone moves a difference by 0.4 points.

| | |
| --- | --- |
| Restarting 3 nodes in turn, which takes 85 s (two runs) | 0.6 and 1.0 points more misses |
| Adding a runner; growing from 3 to 5 nodes (one run each) | 0.5 points; 0.3 points |

With 5 of 12 nodes off and five more taking 0.4 to 2.4 s over each sync, the fail-over took 7.8 s, and then a submit
about 3.3 s (`keelhaul chaos --scenario slow-majority`, one run).

`keelhaul chaos --scenario kill-minority --seed 801166 --workers N` kills 5 of 12 nodes for a minute, at 30,000 small jobs a minute. Its clients poll every 5 s. Each row is three runs on 32 quiet cores.

| workers a node | checks passed, of 34 | fail-over | misses in the minute before; after | jobs refused in that minute |
| --- | --- | --- | --- | --- |
| 3 | 34 | 1.1 to 1.2 s | 13.5 to 13.8%; 13.4 to 13.7% | None |
| 2 | 34 | 1.3 to 1.5 s | 13.1 to 13.6%; 13.5 to 13.9% | None |
| 1, the scenario's own | 32 | 2.8 to 3.9 s | 16 to 19%; 40 to 65% | 27 to 57% |

Seven workers cannot carry that load. They lose no job, and refuse new jobs as `busy` so that reads go on. The rows for two and three workers are from 0.6.0. [The journal](one-worker-nodes.md#tolerating-late-executors) has each run of the last.

### A partition's cost

`benchmarks/partition_cost/run.py` measures the nodes alone, with stand-ins for 16 runners. A job has 2 KB of input and five steps, and is awaited once. These are three runs each, in turn, with `--nodes 12 --rate 1000,2200,3200,4200 --processes 4 --warmup 5 --seconds 8`.

| | 0.5.0 | 0.6.0 | ratio | target |
| --- | --- | --- | --- | --- |
| The most jobs a second through one leader, at any of those rates | 1,843, 1,954, 2,137 | 3,272, 3,256, 3,227 | 1.7 | 2.5 |
| At 1,000 a second: the leader's CPU a job, µs | 851, 812, 819 | 685, 638, 682 | 0.83 | |
| A follower's | 323, 305, 305 | 231, 229, 233 | 0.76 | 0.4 |
| Acknowledgement p50; p99, ms | 18, 17, 17; 64, 76, 53 | 14, 14, 14; 34, 32, 34 | | |

Part of a follower's gain is moved work: the process that awaits a job now unpacks it.

An input of 200 KB adds about 0.1 ms a job at the leader, and less at a follower. The process that receives it also spends about 1.3 ms of a busy core on it, mostly compressing, which misses the target of 0.5 ms in all.

A 3 MB image in one job of a hundred raises other jobs' acknowledgement p99 from 23 and 25 ms to 35 and 30 (`benchmarks/api/beside_images.py`, two runs on three busy cores).
On quiet cores the p99 starts lower, and rises two to three times. Both miss the target of a fifth.

### Memory over an hour

`benchmarks/production/soak.py FOLDER 50 60` offers 50 jobs, chats and sessions a second to three nodes of two workers. Retention is two minutes, and the servers cache prefixes.
This is one run of an earlier build of 0.6.0, on three cores that other work shared. All 179,476 acknowledged jobs completed, and 634 more were refused.

| minute | 10 | 20 | 30 | 40 | 50 | 60 |
| --- | --- | --- | --- | --- | --- | --- |
| Resident memory of the smallest node, MiB | 336 | 356 | 363 | 367 | 369 | 373 |
| Of the largest | 339 | 361 | 372 | 374 | 380 | 381 |

**The target is that memory levels off, and it was missed:** in the second half hour each node still grew by 0.3 to 0.4 MiB a minute. No longer run was made.
About half of that was free space in the allocator, and most of the rest was [caches that were still settling](soak.md). These are the main limits, for each process:

| what grows | up to |
| --- | --- |
| The index of prompts' prefixes. It takes hours to fill if jobs are few or servers have no cache. | 30,000 entries for each model, or about 12 MiB |
| Sessions, at each replica | 400,000, of about 300 bytes each |
| Sessions' earlier steps, at a leader | 96 MiB |
| Free space and cyclic garbage | Both are cleared after 256 MiB of growth that jobs and waiters do not explain. |

### Runners

`benchmarks/runner_scaling.py` overloads runners of a third of a core each, while the nodes run no jobs. Two runs each; other work disturbed the first.

| Runners | 6 | 12 | 24 |
| --- | --- | --- | --- |
| Jobs a second | 232, 228 | 491, 455 | 784, 973 |

## Routing short jobs

### Targets

These are on held-out worlds, from a cold start. A ratio is a geometric mean over worlds, with its standard error.

| case | worlds | target | measured | met |
| --- | --- | --- | --- | --- |
| Steady, burst, drift and slow servers, on 600 servers | 8 | At most 0.95 of 0.3.0's misses | 0.89 ± 0.06, and 0.94 without the best world | yes |
| | | In no more than its mean time | 1.08 ± 0.05 | no |
| | | No world above 1.03 | The worst is 0.99 | yes |
| A short overload | 15 | No more than 0.3.0's or any rival's | 0.89 ± 0.04 of 0.3.0's, the best rival | yes |
| A lasting overload | 10 | At most 0.85 of 0.5.0's | 0.79 ± 0.03 | yes |
| | | Fewer than shortest remaining work first | 0.87 ± 0.04 | yes |
| No scores, simulated | 10 | Never over a point behind the best rule | At most 0.4 behind | yes |
| | | 3 points ahead of 0.5.0 | 1.7 ± 0.5 | no |
| No scores, recorded text | 30 | Never over a point behind the best rule | Behind in one, by 1.6 | no |
| | | 3 points ahead of 0.5.0 | 2.9 ± 0.7 | no, though within the error |
| After 30,000 labels, on 600 servers | 5 | At most 0.85 of its misses with none | 0.96 ± 0.02, in 1.19 of the time | no |
| Prefix caches | 6 | No more than 0.5.0's | 0.96 ± 0.03 | yes |

Against [the first version](first-version.md), `@8bee596`, misses fall from 41.9% to 19.8% with scores, from 40.9% to 26.2% without, and from 59.8% to 50.2% on recorded text.
They fall from 56.3% to 28.8% in a surge, from 80.8% to 46.8% in a lasting overload, and from 41.9% to 21.5% with caches. With scores, jobs take 1.5 times as long as they did then.

On 12 tuning worlds that it was not tuned on, [a judge](../docs/model-servers.md#a-judge) leaves 0.78 ± 0.04 of the misses with none. A useless one gives 1.00 in the 8 worlds where decoys expose it, and 1.24 in the other 4.

Those runs are short. In five tuning worlds run for 350,000 to 430,000 jobs, the last 40,000 miss 1.00 ± 0.02 times as often as the first ([the runs](drifting-words.md#the-repair)).

A score with an AUC of 0.69 added 4 to 10% to the misses, and a score of 0.9 saved 4%. Until feedback or agreement exposes a useless score, it costs about an eighth more misses than no score, and a third more time.
In a pool without scores, 6,000 labels [save about 7%](labels-and-bids.md) of the misses.

### What the misses are

Shares are in percent of all jobs. Times are ratios to 0.5.0's, or in `labels` to those with none.

| row | router | missed | wrong | late | refused | of the longest tenth | mean time | of on-time jobs |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `scored` | 0.3.0 | 21.8 | 20.5 | 1.3 | 0.0 | 46.2 | 1.03 | 1.03 |
| `scored` | 0.5.0 | 21.6 | 20.2 | 1.3 | 0.1 | 46.4 | 1.00 | 1.00 |
| `scored` | 0.6.0 | 19.8 | 18.3 | 1.1 | 0.4 | 47.3 | 1.12 | 1.12 |
| `surge` | 0.3.0 | 32.0 | 23.0 | 1.4 | 7.6 | 57.0 | 1.05 | 1.04 |
| `surge` | 0.5.0 | 33.1 | 22.8 | 1.3 | 9.1 | 57.8 | 1.00 | 1.00 |
| `surge` | 0.6.0 | 28.8 | 20.6 | 4.1 | 4.1 | 58.1 | 1.23 | 1.08 |
| `overload` | 0.3.0 | 59.0 | 16.9 | 4.2 | 38.0 | 78.7 | 2.58 | 2.10 |
| `overload` | 0.5.0 | 58.4 | 14.3 | 1.0 | 43.1 | 85.6 | 1.00 | 1.00 |
| `overload` | shortest-first | 52.7 | 28.7 | 24.0 | 0.0 | 92.5 | 4.55 | 0.50 |
| `overload` | 0.6.0 | 46.8 | 15.5 | 19.2 | 12.0 | 92.8 | 4.05 | 1.01 |
| `no-scores` | 0.5.0 | 27.9 | 27.4 | 0.5 | 0.0 | 55.2 | 1.00 | 1.00 |
| `no-scores` | 0.6.0 | 26.2 | 25.5 | 0.7 | 0.0 | 55.6 | 1.60 | 1.62 |
| `text` | 0.5.0 | 53.1 | 52.9 | 0.3 | 0.0 | 70.8 | 1.00 | 1.00 |
| `text` | 0.6.0 | 50.2 | 49.8 | 0.4 | 0.0 | 70.5 | 2.93 | 2.95 |
| `caches` | 0.5.0 | 22.9 | 22.8 | 0.1 | 0.0 | 39.6 | 1.00 | 1.00 |
| `caches` | 0.6.0 | 21.5 | 21.4 | 0.1 | 0.0 | 42.7 | 1.43 | 1.43 |
| `labels` | now, with none | 16.9 | 16.8 | 0.1 | 0.0 | 38.0 | 1.00 | 1.00 |
| `labels` | now, with 30,000 | 16.3 | 16.0 | 0.2 | 0.0 | 35.0 | 1.19 | 1.19 |

- **In a lasting overload many jobs are admitted and late**, where 0.5.0 refused them, because only running shows a job's length. They
  still complete, so the mean time of all jobs is far longer. Set `timeout_s` if a late answer is of no use.
- **The longest tenth of jobs does not share the gain.** It misses about as many as in 0.5.0, or up to 7 points more.
- **Fewer misses cost time.** The router spends a deadline's slack on stronger models and second attempts. `prefer: "speed"` does not.
- **Without scores** [much of the gain](slack-and-whole-jobs.md#the-result) comes from holding a burst's work for strong models. Under endless steady load it is smaller.

### On real processes

Tuning worlds ran on real nodes with simulated servers, from a cold start, three times for each release, in turn. "0.6.0" is the router of about `7d64f44b`. Without labels, later changes moved no row of the virtual runs by over 0.1 points.

| missed, in percent | world | 0.5.0 | 0.6.0 | mean time, against 0.5.0's |
| --- | --- | --- | --- | --- |
| Steady load with scores, on 12 nodes and 600 servers | 0 | 17.0, 16.8, 15.1 | 14.0, 14.0, 13.7 | 1.07 |
| | 15 | 29.1, 22.1, 22.0 | 22.1, 21.7, 20.3 | 1.09 |
| A lasting overload, on one node | 15 | 56.0, 58.2, 58.1 | 45.7, 43.2, 45.4 | 1.41 |
| No scores, on one node and 50 servers | 0 | 19.2, 23.0, 21.5 | 15.0, 18.1, 16.9 | 1.12 |
| | 15 | 23.5, 23.6, 25.0 | 23.4, 23.4, 24.3 | 1.12 |

`benchmarks/routing/real_clusters.py` runs these. The third and fifth rows measure 150 s of jobs, and the others 60 s. A job counts as missed, and has no time, if it has not ended 80 or 60 s after that.
The host was short of CPU for the 60 s runs, above all for 0.5.0's first, so its 29.1 overstates the gap.
In [three other cases](routing-benchmark-that-sees-a-loss.md#on-real-processes), the virtual clock ranked three routers as real runs did.

## Sessions and storage on 0.5.0

| missed, at this share of capacity | 70% | 95% | 110% |
| --- | --- | --- | --- |
| 0.5.0: whole jobs | 25.7% | 26.6% | 27.1% |
| 0.5.0: a conversation | 29.9% | 30.9% | 33.5% |
| 0.5.0: each call one message | 31.2% | 31.4% | 33.6% |

For a small job at 500 a second, each node of 0.5.0 wrote 18.4 to 19.6 KB among 3 nodes, 16.8 to 18.0 KB among 7, and 14.5 to 16.0 KB among 12. The target for 0.6.0 was half of that, which it missed on 12 nodes.

## Agents' traffic on 0.7.0

On the held-out worlds, the router of 0.7.0 missed 38.1% of sessions, 27.7% of reasoning, 25.7% of short jobs and 24.0% of the mix. The target for 0.8.0 was a quarter of its misses on sessions, and was not met.
On real processes, in open world 1, it missed 30.7 and 30.4% of all jobs (26.8% on the virtual clock) and 85 and 60% of the sessions (49%), with 63 and 76% of prompt tokens cached (75%).
