# Measuring the cluster

**Problem.** The targets compare us with other engines and with our own first version, so no figure may
rest on what the measured system says about itself. CPU comes from the operating system, steps and gaps
from the servers' records, and latencies from the clients. Only elections are read from `/metrics`.

CPU is taken over a window of steady load. The whole run would be simpler, but its last jobs take minutes
and would charge idle time to the steps. The price is that short runs verify only the jobs that ended.

The final runs are in [the old tables](figures-before-0.8.0.md). The others are here, one run each, on quiet 32-core machines
unless marked. Most used half the servers at twice the speed. Times are in ms.

## Tuning the peers, at 500 jobs a second

| Peer | CPU a step | Acknowledgement p99 | Step gap p99 |
| --- | --- | --- | --- |
| DBOS, 14 processes, 4 threads each | 6.00 | 214 | 362 |
| DBOS, 22 processes, 4 threads | 6.32 | 42 | 50 |
| DBOS, 18 processes, 2 threads (chosen) | 6.03 | 51 | 63 |
| sglang-router, 1 thread (fell behind) | 0.98 | 25 | 8,259 |
| sglang-router, 2 threads (chosen) | 1.13 | 18 | 65 |
| sglang-router, 4 threads | 1.25 | 18 | 6 |
| plain aiohttp, nothing saved | 1.33 | 13 | 4 |

PostgreSQL is only 0.9 ms of DBOS's cost, so tuning it further could gain little. Preparing every
statement at once broke DBOS's migrations. On a busy machine at low load, 2, 4 and 16 threads gave 7.4,
7.0 and 7.1, and sglang-router's default threads gave 3.1 against 1.7 with one.

## Earlier runs of keelhaul

| Commit | Scenario | CPU a step | Ack p99 | Gap p99 | Also |
| --- | --- | --- | --- | --- | --- |
| before `first-version`, busy machine | today | 3.48 | 128 | 68 | idle 0.55 cores |
| `735001f`, first router | free-slots | 2.72 | 26 | 17 | |
| | events | 3.27 | 41 | 18 | |
| | waiters | 3.59 | 42 | 23 | 49,000 told with p99 32 |
| | token-chunks | 4.45 | 91 | 118 | |
| | big-inputs | 5.74 | 22 | 16 | |
| | nodes-3 | 2.22 | 13 | 7 | |
| | workers-8; limit | | 91; 244 | | 1,310; 1,542 jobs a second, all workers' cores full |
| | today, overload, idle | | | | no result: the batch timed out |
| `0cd81aa`, new router | today | 3.39 | 62 | 2,562 | 1.41 requests a step; idle 0.38 cores |
| | one-tenant | 3.30 | 46 | 607 | |
| | nodes-1 | 1.71 | 43 | 3,213 | |
| | overload, 714 offers a second | 9.08 | 21 | 12,211 | busy p99 18, no elections |
| | workers-1 | | | | no result: timed out |
| `c6f2ec3` | overload, contended host | 5.27 | 1,477 | 1,891 | busy p99 2,557; 7 elections; 3,010 offers failed or unanswered, then not told apart; idle 0.52 cores |
| | overload, 2,857 offers a second | 4.53 | 227 | 9,656 | busy p99 148, no elections |
| | waiters | 3.81 | 73 | 4,906 | |
| | workers-1 | | 158 | | 202 jobs a second |
| | workers-8, limit | | | | no result: stopped at 140 s |

On the busy machine, 3 nodes at a tenth of the load took 3.9 ms a step; 3.5 in overload, 4.6 with waiters,
5.0 with events, 6.1 with a chunk a token, 7.2 with big inputs and 4.5 with long jobs. One worker held 180
jobs a second there with the first router, and 107 with the new one.

## Release 0.1.0, as it was published

`11cdb50`, from 25 to 37 s after a cold start, three runs in turn: 3.28, 3.36 and 3.33 ms a step, against
2.88, 2.85 and 2.85 for `first-version` and 6.56, 6.45 and 6.56 for DBOS. Acknowledgement p99 was 175, 224
and 213 ms, and busy replies' 1.8 s. That window is before the pool has filled, so later runs start at 40 s.

## A comparison on a contended host

`dbb728b`, 40 to 55 s, three rounds. The host took about a sixth, a sixth and a twentieth of the machine's
cores, so DBOS fell behind in two rounds and we repeated the whole on another machine. In ms:

| | CPU a step | Ack p99 | Also |
| --- | --- | --- | --- |
| keelhaul | 3.59, 3.76, 3.41 | 143, 187, 201 | 23 busy replies in the first; free-slot gap p99 135 to 146 |
| 0.1.0 | 3.55, 3.18, 3.58 | 412, 775, 69 | |
| `first-version` | 3.32, 3.30, 2.81 | 148, 128, 27 | |
| DBOS | 10.24, 6.67, 6.12 | 3,018, 1,206, 148 | |

It is the only side-by-side run with 0.1.0, and shows no saving of CPU over it.

## Other runs on the way to 0.2.0

| Commit | Scenario | CPU a step | Ack p99 | Also |
| --- | --- | --- | --- | --- |
| `ae9e53a` | token-chunks | 4.44 | 107 | |
| `10e4b65`, host took a quarter | overload | 6.05, 6.28 | 12,600 | Collapsed: turns of 2 s, busy p99 8.6 to 10 s |
| | events | 3.24 | 982 | 1,589 busy |
| just before `c4ec24f` | overload | 3.31, 3.26 | 664, 589 | busy p99 645, 557 |
| `c4ec24f` | today from 50 s; DBOS | 3.89; 6.45 | 105; 90 | |
| `13623a6` | today; nodes-3; token-chunks | 3.32; 2.98; 4.26 | 68; 20; 81 | |
| | overload | 4.05 | 873 | busy p99 755 |
| `8213141` | workers-8 | | | no result: stopped at 150 s. Repeated with longer, for the published figure. |

Runs that varied the cycle, the nap and the allocator are in [node-speed](node-speed.md).

## Release 0.2.0, as it was published

`dbb728b`, 40 to 52 s, on a slower machine than 0.3.0's: 3.16, 3.07 and 3.47 ms a step against 5.91, 6.44 and 6.54
for DBOS, with acknowledgement p99s of 78, 53 and 50 ms. **On 0.3.0's machine that same release takes 0.41 times
DBOS's CPU, just as 0.3.0 does.** So the CPU target was met by a change of machine, not of code: the ratio moves
with the processor. What 0.3.0 saved in the router went into shorter naps and cycles.

## 0.3.0 against 0.2.0 on other traffic

Three rounds in turn on one quiet machine, with the options given in [the old tables](figures-before-0.8.0.md). Each pair of columns is
0.2.0, then `2e82482`.

| Scenario | CPU a step | | Ack p99 | | Free-slot gap p99 | |
| --- | --- | --- | --- | --- | --- | --- |
| one-tenant | 2.79, 3.51, 3.14 | 2.82, 4.07, 2.63 | 39.4, 55.4, 40.8 | 30.4, 48.3, 37.4 | 33.2, 43.1, 36.9 | 31.8, 37.2, 34.8 |
| events | 2.91, 3.62, 3.19 | 2.92, 3.54, 3.12 | 49.2, 77, 63.1 | 37.1, 64.1, 54.2 | 32.5, 60, 39.8 | 26.9, 50.9, 50.1 |
| token-chunks | 3.49, 4.02, 3.45 | 3.9, 3.93, 3.68 | 63.9, 74.8, 64.2 | 75.6, 68.7, 59.2 | 239, 591, 277 | 451, 496, 230 |
| big-inputs | 6.53, 7.06, 6.13 | 6.75, 7.55, 7.25 | 26.1, 28, 27.1 | 24.5, 23.6, 25 | 24.6, 27.3, 26.1 | 26, 26.1, 27.4 |
| long-jobs | 3.88, 4.62, 3.57 | 3.83, 5.05, 4.14 | 36.2, 37.7, 30.5 | 45.7, 38.3, 35.3 | 27.6, 27.2, 25.6 | 25.5, 25.4, 27.7 |
| nodes-1 | 1.41, 1.71, 1.64 | 1.37, 1.65, 1.3 | 24.5, 29.5, 26.3 | 12.9, 28, 12.3 | 32.9, 23.8, 20.6 | 12.7, 23.7, 10.6 |
| nodes-3 | 2.35, 2.92, 2.41 | 2.17, 2.52, 2.38 | 19, 19.1, 16.8 | 14.2, 15.1, 16.2 | 13.8, 15.3, 13.2 | 12.8, 13.2, 11.3 |
| nodes-5 | 3.21, 3.57, 2.95 | 3.58, 3.18, 3.7 | 23.7, 27.1, 18.8 | 20.3, 20.9, 19.9 | 18, 16.1, 20.1 | 16.5, 16.4, 16.2 |

`big-inputs` costs more CPU in every round, and `token-chunks` has a tail of hundreds of milliseconds in both
releases. Neither was diagnosed. Waits for a slot also look more common in 0.3.0 (in `one-tenant`, 11% of gaps had a
free slot against 52%), though that share swings from 8 to 59% between runs of either.

`waiters` had 7 clients for each job, which was 50,000 under the first router and had grown to 95,000 as jobs stayed
longer. At that size, in three rounds of which the first two had a busy host:

| | Last token to client p99 | Ack p99 | Elections |
| --- | --- | --- | --- |
| 0.2.0 | 771, 747, 639 | 1,030, 1,230, 674 | 2, 4, 0 |
| `2e82482` | 878, 907, 677 | 990, 973, 772 | 2, 2, 2 |

The suspect is the full garbage collection that follows 256 MiB of growth: nodes reached 400 MiB there, and 300 with
52,000 waiters, where the p99 is under 50 ms. That was not confirmed. The scenario now has 4 for each job.

Single runs while other work shared the machine, on 16 cores: `workers-1` 340 and `workers-8` 1,857 jobs a second,
which is 5.5 times, with 14.4 of the 16 cores in use. `overload` on 6 nodes at half scale had a busy p99 of 199 ms
with a profiler attached and 78 ms without, and on 3 nodes with spare CPU 17 and 21 ms.

At full scale the pool's 6,100 steps a second alone fill twelve cores, and busy replies wait their turn behind
them. Holding turns short enough for 25 ms would mean running fewer steps; [saturation](saturation.md) measured that
trade at a quarter of the work. Two workers a node would need more cores than one machine had.

## What the runs taught

- **Overload was the worst gap.** Of 176,000 offers in 25 s, 131,000 got no answer at all, because admission
  looked only at the pool. Shedding by CPU fixed that (`node-speed.md`), but replies are still slow.
- **The better router cost the CPU target.** The first version took 0.44 times DBOS's CPU, and 0.1.0 took 0.51.
- **The search for the limit was wrong at first.** It wanted 95% of jobs ended soon after a 10 s trial. The new
  router takes longer over jobs on an idle pool, and only about 90% are at any rate. Acknowledgements now decide.
- **Twice the servers does not mean a free slot** under a router that fills the better models on purpose. The
  free-slot gap therefore selects steps by their routing record, and still takes its times from the servers.
- **A virtual machine's neighbours can outweigh any change.** Read the steal time beside every run.
