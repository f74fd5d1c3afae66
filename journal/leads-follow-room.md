# Leads follow room

## The problem

On [separate machines](slow-leaders-on-separate-machines.md), 3 to 10% of 300,000 `real` jobs a minute were refused with all nodes up, against 0.3% on 0.7.0. Two or three leaders of 12 refused them, and kept their leads while other nodes had room.

## The rule

It is about who should lead, and leaves votes and logs as they were. A heartbeat has two more fields.

- **A leader is behind** once it has limited jobs for its own lateness for 3 to 6 s, with less than 0.9 of a core. Each partition has its own time in that range.
- **Every node says what share of a core a leader would get there.** That is the least of twice its cores' idle share, its share of prompt timers over 0.7, and the share that its host does not steal.
- **A leader that is behind counts for what it uses,** or for less, down to 0.55, if its machine would have little idle time even without it.
- **It hands over to a node that offers 1.3 times that.** The lead then stays for 30 s. It stays longer if a node that was behind looks better again, since the estimates have then proved wrong.
- **It returns home** after two minutes at the soonest, and only once that node offers 1.3 times what it had.

## What was tried first

[The first form](slow-leaders-on-separate-machines.md#a-leader-that-limits-jobs-hands-over) passed on three local nodes. We then worked it through by hand on the large run's readings, and it would have moved none of the leaders that refused in the first run of `real`.
It wanted half of the peers to offer 1.3 times a leader's use. Those leaders used 0.65 and 0.77 of a core, and the median peer offered about 0.6.

| sign of a slow node, in that run | the two that refused | the other ten | verdict |
| --- | --- | --- | --- |
| The time of a fixed loop, ms | 7.9, 8.6 | 6.9 to 8.8 | It misses even the machine that needed 1.5 times the CPU for the same work. |
| Stolen cores | 2.2, 0.9 | 0.4 to 2.1 | It finds at most one of them. |
| The leader's use of a core | 0.65, 0.77 | 0.53 to 0.76 | A slow CPU looks well fed. |
| **The machine's idle share, while they refused** | 0.09 to 0.22 | 0.17 to 0.54 | Chosen. Every node follows every log, so this shows a slow CPU, stolen time and other leaders alike. |

### What each part gains

These are 30 random clusters on the virtual clock, for 60 s each, with 3 to 5 unequal nodes and up to two more partitions than nodes. The consensus is the product's. The machines are a crude model, in which a leader gets less once fewer than two cores are idle.

| | load not carried | moves for each lead; the most | clusters that did over a point worse than with no rule |
| --- | --- | --- | --- |
| No rule | 11.9% | | |
| Idle time, and one roomy peer is enough | 10.6% | 0.50; 3 | 7 |
| With the stay of 30 s, and a time for each partition | 10.0% | 0.42; 2 | 6 |
| With a floor of 0.45 as well | 9.6% | 0.24; 1 | 3 |
| **With a floor of 0.55, as built** | 9.5% | 0.18; 1 | 1 |
| That without a time for each partition | 10.5% | 0.27; 2 | 5 |
| That without the stay | 9.5% | 0.18; 2 | 1 |

Partitions know nothing of each other's moves. So without the floor and their different times, four leads went to one node at once, and some then left it again. The stay gains nothing here, and is kept because it bounds how often a lead can move.

### A hand-over could go to the wrong node

A test found the lead back on the node that had given it up. When a leader steps down, the node that would fill any vacancy stands at once, and it could beat the one that the leader had chosen. The older rules mostly choose that same node, which hid the race.
That node now waits for the usual time of an election if a leader that was behind has just stepped down. A dead leader is not in reach, so its fail-over takes exactly as long as before on the virtual clock. The table above was made before this fix.
The older rules still have the race, though it only costs them their choice of node.

No safety check failed in 500 seeded storms of the fault simulator, on 3, 5 and 7 nodes, in which random estimates caused 432 such hand-overs.

## Questions for separate machines

1. Do 300,000 jobs a minute of `real` hold with all nodes up, and 10 s after one node is held to a third of its CPU? Run the code without the rule, and 0.7.0, on the same machines.
2. Does the rule do harm there, or move leads to and fro, above all with five nodes cut off?
3. At 1,000 agents' calls a second, with the dealer among five nodes that are cut off, can every acknowledged call be read back?
4. How many of 600,000 small jobs a minute are refused with five nodes cut off, and how quick are their acknowledgements?

One machine cannot answer these: the load takes about 190 cores, and the cause is in machines that differ. They need the last run's machines, so that the figures can be compared.

## The answers

**300,000 `real` jobs a minute hold again, and agents' calls meet their target with none lost. 600,000 small jobs a minute do not hold with five nodes cut off.**

One set of 92 virtual machines ran everything in turn, in [the last run's shape](slow-leaders-on-separate-machines.md#how-it-was-measured). They were faster than that set: a fixed loop took about 6.3 ms, against 8. So only the columns below can be compared, and not this run with the last.
Hosts stole up to 4.8 of a node's 8 cores. The runs without the rule used the same code with the rule switched off. Midway, both builds took in other changes of the release, such as a shorter commit cycle. Both also logged the nodes' estimates.

| refused, each run | with the rule | without | 0.7.0 |
| --- | --- | --- | --- |
| 300,000 `real` a minute, all up, for 60 s | **0.22%, none, none** | 1.3%, none | 2.2% |
| From 10 s after a leader's node is stopped for two thirds of the time, for 20 to 30 s | **0.08%, none, none** | 2.6% | 17%, with a node chosen beforehand |
| From 10 s after five nodes are cut off, for 30 s | 0.39%, none | none | not run |
| 600,000 small jobs a minute, all up, for 60 s | none, 0.50% | 2.0% | not run |
| Their acknowledgements, p50; p99, ms | 91; 562, and 100; 1,605 | 104; 1,343 | |
| From about 17 s after five nodes are cut off, for 30 s | **18.9%, 4.9%** | 13.5% | not run |
| Their acknowledgements, p50; p99, ms | 2,531; 20,244, and 363; 2,686 | 489; 3,085 | |

The dealer was among the five each time. Of the `real` jobs offered in the first 20 to 30 s at full load, 10.2 to 11.0% missed, against 10.5% on 0.7.0. That leaves out the 1 to 3% that had not ended.

- **The runs are too few to say how much the rule gains.** With `real` it moved one lead in three runs, 2 s after that leader had logged its limit. Without it, a leader limited jobs for about 30 s in one run, and the dealer for over 10 s in the other.
- **The older rule for starved leaders moved the stopped node's leads,** after 5 to 7 s in each run. The 0.08% and the 2.6% came from other leaders, whose machines were short of CPU at that time. In the first run without the rule, the stopped node led nothing, so that figure is left out.
- **No lead went to and fro.** With small jobs the rule made 5 and 7 moves among 16 leads. One lead moved twice, 43 s apart. Once three went to one node within a second, which had led nothing.
- **The first run showed a needless move.** A lead that had moved for room went on to its home 0.1 s later. It now stays for the 30 s.

No client saw a job lost or answered wrongly. But these runs stopped the cluster before the clients had read all the jobs that were still running: 60,000 to 70,000 of 100,000 for `real`, and nearly all for small jobs, were left unread.

### Agents

There was one run, of 1,000 calls a second, with a retention of an hour. The cached share is now that of all the servers.

| | refused | cached; ideal | first text p50; p99 |
| --- | --- | --- | --- |
| All up, 30 to 60 s after the last new load | none | 93.7%; 96.8% | 0.17; 4.8 s |
| The 10 s after five nodes are cut off, the dealer among them | none | 95.6%; 97.7% | 0.33; 5.6 s |
| **The next 40 s** | **none** | **96.0%**; 97.7% | 0.18; 24 s |
| The 10 s after a quarter of the runners are cut off too | none | 82.0%; 98.1% | 1.4; 47 s |
| 10 to 30 s after | none | 91.7%; 98.1% | 0.18; 14 s |
| 50 to 60 s after | none | 93.1%; 97.3% | 0.18; 7.4 s |

**Every acknowledged job was read back,** with the nodes and runners still cut off. All 199,350 that had been answered had the same output as their streams. The other 1,465 had broken streams or had not ended: 632 were completed and 833 cancelled.
115 calls were refused, all while the load was still rising. Each node wrote 16 MB/s, so the short retention was indeed the cause of the last run's 125.
We did not trace why the caches stay under 95% for a minute after runners are lost, nor why 36 calls had no text after 30 s when the run ended.

## Where the time goes

These are the last runs with the rule, 30 to 60 s in, with all nodes up. A job's limit is the sum of its steps' quickest answers. That of CPU [was counted](where-the-time-goes.md#time-taken-beside-the-limit) on a machine that is about 1.6 times as fast.

| | 300,000 `real` | 600,000 small | limit |
| --- | --- | --- | --- |
| Mean time of a job, s | 31.5 | 27.8 | 18.3 and 17.1 |
| Cores of leaders + followers + runners | 7.2 + 25.8 + 93 | 9.5 + 28.3 + 134 | |
| Their CPU for each request that a server finished, ms | 5.3 | 2.8 | 1.0 for each step |

| seconds, of 430 and 1,096 sampled jobs | `real`: p50 | p90 | p99 | last | small: p50 | p90 | p99 | last |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Acknowledgement, of all jobs | 0.07 | 0.16 | 0.40 | 1.2 | 0.09 | 0.23 | 0.80 | 3.6 |
| The median acknowledgement, by runner | 0.07 | 0.09 | | 0.14 | 0.09 | 0.13 | | 0.19 |
| Until the first request | 0.10 | 0.20 | 0.52 | 1.1 | 0.14 | 0.30 | 0.82 | 3.4 |
| First attempts | 14.9 | 39 | 76 | 121 | 13.3 | 35 | 69 | 91 |
| Second attempts | 8.0 | 28 | 60 | 91 | 5.2 | 23 | 42 | 54 |
| Between steps | 0.49 | 1.0 | 3.1 | 4.5 | 0.78 | 2.1 | 6.3 | 15 |
| Notice | 0.13 | 0.23 | 0.60 | 2.9 | 0.17 | 0.55 | 5.5 | 11 |
| **Whole job** | 26.9 | 60 | 117 | 133 | 22.5 | 59 | 87 | 105 |

The slowest jobs had more work: their limit at p99 was 76 and 68 s. The longest also ran on into the faults, and 1 to 2% had not ended with the run. No one runner had the slow acknowledgements.

| percent of the time, median of 6 or 7 machines | computing | kernel or sending | waiting for a core | on disk | idle |
| --- | --- | --- | --- | --- | --- |
| `real`, all up: each node's busiest process | 48 | 8 | 20 | 1 | 31 |
| Followers | 16 | 3 | 18 | 3 | 61 |
| Runners' busiest workers | 36 | 6 | 8 | 0 | 52 |
| `real`, five nodes cut off: each node's busiest process | 51 | 9 | 31 | 1 | 20 |
| Small jobs, all up: each node's busiest process | 54 | 8 | 18 | 1 | 23 |
| Followers | 15 | 2 | 13 | 1 | 69 |
| Runners' busiest workers | 49 | 7 | 13 | 0 | 32 |
| Small jobs, five nodes cut off: each node's busiest process | 49 | 7 | **41** | 1 | 7 |
| Followers | 19 | 4 | **46** | 1 | 39 |
| Agents, five nodes cut off: each node's busiest process | 44 | 7 | 10 | 2 | 40 |
| Runners' busiest workers | 24 | 3 | 2 | 0 | 69 |

Each row covers 6 s, a little later in those runs. Threads count separately, so a row may pass 100.

## Why leaders cost more than in 0.7.0

Twelve leaders used 6.8 to 7.7 cores for `real`, and 0.7.0's eight used 5.8. Followers used 27 cores against 34, so the nodes as a whole use less.
The last run's profiles, of about 3,700 samples for each release, show no one cause. Hashing prompts for their placement is under 1%.

| µs of a leader for each `real` job | 0.7.0, with 8 partitions | 12 partitions |
| --- | --- | --- |
| The event loop, with its reads of sockets | 197 | 269 |
| Writes to sockets | 66 | 117 |
| Sealing and opening messages | 68 | 116 |
| Ticks | 75 | 101 |
| All the rest | 874 | 1,017 |

A leader now exchanges messages with all 240 executors in place of 30, so fewer orders share one. Four more leaders also each send their own beat to 11 followers. Both come with the design, and we cut neither.

## What stands in the way

**600,000 small jobs a minute with five nodes cut off, and their acknowledgements.** The seven nodes that remain are full. Their leaders ran for 0.55 to 0.57 of the time and waited for a core for 0.30 to 0.42, and a node seldom had room for another lead.
Each such node runs two or three leaders and 13 or 14 followers, and the followers take about 3.5 of its 8 cores. Nodes need more cores, or followers must do less. With all nodes up, the p99 is missed too, and we did not trace its 0.6 to 1.6 s.

**A bare majority has no slack.** In the run that refused 18.9%, one of the seven lost 4.1 cores to its host in the seconds of the cut. All partitions then lost their majority, before the rule's first move after the cut, and had leaders again 8 to 16 s after the cut.
Clients repeated two million requests in the next 40 s, and 17% of offers were still not acknowledged at the end. One run cannot show whether the rule's four moves slowed that recovery.

**A million jobs a minute** were not run, since 600,000 did not hold.

**Idle CPU** was 10.7 to 11.6 cores with 16 partitions, in the 5 s before each of three runs, against a target of 10. Nodes took 7.3 to 8.0 of those, or 40 ms a second for each process.
[The profile is flat](leaders-first.md#what-was-left). The largest parts that could be halved are polls for the settings and probes, which would delay the roster and the notice of dead servers. We left both.

**None refused beside a slow node** held in two runs of three. In the other, 120 of 150,000 offers were refused by another leader, which got over its limit by itself. At this load leaders use 0.6 of a core and can get about 0.8, so a short spell of stolen time is enough. A leader refuses for at least 3 s before it moves.
