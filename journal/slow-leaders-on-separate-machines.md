# Slow leaders on separate machines

This run answers [the questions](leaders-first.md#questions-for-separate-machines) that [the last one](one-pool-on-separate-machines.md) left.
**No target for refusals is met, except for agents' calls. The next wall is a leader that stays on a slow machine while it refuses jobs.**

## The answers

| | last run | this run | 0.7.0, same machines | target |
| --- | --- | --- | --- | --- |
| 300,000 jobs a minute of `real`, all up: refused | 1.7% | **3.0%, and 9.6%** on a later run | 0.3% | as before: none |
| The same with five nodes cut off | 10% | **8.2%** | 14.7% | as before: 0.06% |
| Acknowledgements then, p50; p99 | | 0.28; 1.2 s | 0.45; 14 s | |
| Streams that ended in `outcome_unknown` | 3,824 | none, but 40 with 16 partitions | none | none |
| 600,000 small jobs a minute, all up: refused | 5.5% | **5.6%** | | under 1% |
| The same with five nodes cut off | 17% | **9.0%** | | under 1% |
| Acknowledgements with all up, p50; p99 | 0.13; 2.1 s | **0.14; 2.5 s** | | 0.1; 0.5 s |
| The same with five cut off | 0.53; 3.6 s | **0.56; 2.1 s** | | 0.1; 0.5 s |
| Idle cores, of nodes and 240 runners' workers | 7.0 + 3.8 | **7.4 + 4.0** | | 10 |
| 1,000 agents' calls a second, five nodes cut off: refused; cached | 0.16%; 95.3% | 0.3%; 96.6% | | 1%; 95% |
| The same, 30 to 50 s after a quarter of the runners are cut off: cached | 80.5% | **90.7%,** and 93.4% in the next 20 s | | 95% |
| Refused 10 to 30 s after a node is held to a third of its CPU | not run | **5.9%** | | none |

Figures with five nodes cut off leave out the first 10 s. Outside those seconds, and apart from `real` with 16 partitions, nearly every refusal of today's code was "all the jobs it can run".
Every leader that limited jobs logged that it was behind itself, and none that the executors were.

Not run: a million jobs a minute, since 600,000 did not hold and the servers' machines were nearly full; leaders without their priority; and lateness held at 45 ms.

## How it was measured

One set of 92 virtual machines ran everything in turn: 12 nodes of 8 cores, 48 runners of 5 workers on 6 cores, 24 machines for the servers and 8 for the clients. Agents had half of the runners and of the servers' machines.
The code was `0aefbc15`. The later run of `real`, the slow node and the agents also had [the fix below](#one-leader-stopped-the-whole-pools-second-drafts). `real` had 12 partitions, and 8 on 0.7.0. Small jobs had 16, and agents 8.

**Each figure is from one run, over 20 to 60 s, so only large differences count.** A fixed loop took about 8 ms, against 4 ms where the code was written. Tunnels took about a core of each node. Hosts stole up to 5 of a node's 8 cores, and that changed from minute to minute.
The dealer was among the five nodes in every run but the agents', where its lead had already moved away.

The clients verified 3.3 million answers of today's code, and read 2% of them again 20 s later. None was lost or wrong. Three gaps remain:

- The runs ended 10 to 50 s after their last offer. Every job of `real` that was still running then was found, but for live chats, which were not read. The two runs of small jobs were stopped before they had read their 192,000.
- 1,142 agents' streams broke with their runners, and were repeated as new jobs. At the end 475 of the first jobs were cancelled, 173 were completed, and **494 were not found**. Jobs were kept for only 100 s, and the cut was 110 to 123 s old.
  The clients that read first found all 146 of theirs, and 60% of those had completed. The share that was completed or gone stayed at 58%. So the 494 had very probably expired, but this run does not prove that none was lost.
- The cached share is that of one of the 12 servers' machines, which got 11 to 16% of the calls.

## Where the time goes

This is 600,000 small jobs a minute with all nodes up. Nodes and runners used 184 cores, or 3.6 ms a step, as in the last run. [The limit](where-the-time-goes.md) is 1.0 ms on a machine that is about twice as fast.
A job took 24.2 s on average. The limit for that is 20.5 s, which is the sum of each step's quickest answer.

| seconds, of 1,066 sampled jobs from the first 30 s at that load | p50 | p90 | p99 | last |
| --- | --- | --- | --- | --- |
| Acknowledgement, of all jobs | 0.12 | 0.40 | 1.8 | 4.4 |
| The median acknowledgement, by runner | 0.11 | 0.17 | | 0.39 |
| Until the first request | 0.16 | 0.44 | 1.6 | 3.5 |
| First attempts | 15.5 | 41 | 99 | 136 |
| Second attempts | 0 | 5.2 | 14 | 25 |
| Between steps | 1.1 | 3.3 | 6.6 | 12 |
| Notice | 0.22 | 0.79 | 3.4 | 5.1 |
| **Whole job** | 19.1 | 46 | 103 | 139 |

The slowest jobs had more work: the least time at p99 was 99 s. The longest 0.5% had not ended when the run did. The slow acknowledgements are not one runner's, and the leaders that were behind are their likely cause.

| percent of the time, median of the sampled processes | computing | kernel or sending | waiting for a core | on disk | idle |
| --- | --- | --- | --- | --- | --- |
| Small jobs, all up: each node's busiest process | 56 | 9 | 35 | 1 | 7 |
| Followers | 17 | 3 | 44 | 2 | 46 |
| Runners' busiest workers | 47 | 8 | 20 | 0 | 18 |
| Small jobs, five nodes cut off: leaders | 51 | 7 | **43** | 1 | 3 |
| Followers | 20 | 3 | 52 | 2 | 35 |
| `real`, all up: leaders | 60 | 10 | 20 | 2 | 17 |
| `real`, five nodes cut off: leaders | 54 | 9 | 34 | 2 | 12 |
| The same on 0.7.0 | 64 | 9 | 37 | 3 | 2 |
| Agents, five nodes cut off: each node's busiest process | 51 | 11 | 17 | 4 | 24 |
| Runners' busiest workers | 26 | 4 | 2 | 0 | 66 |

Threads count separately, so a row may pass 100. The profiler ran meanwhile, and took some CPU itself.
A leader's profile is flat. With small jobs, `leader/` has 22% of its samples, `runtime/` with the loop 21%, links 16%, consensus 10% and storage 9%. Apart from the loop, no function has 5%.

## The next wall: a lead stays on a machine that cannot carry it

Keys spread jobs evenly over the partitions, and a job cannot leave its partition. So a leader that is a third too slow refuses a third of its jobs, however much room the others have.

| load, with all nodes up | who refused | why it was behind | the lead |
| --- | --- | --- | --- |
| `real` | 2 leaders of 12 | One machine needed 1.5 times the others' CPU for the same work, and its leader ran or waited all the time. The other lost 3.1 of its 8 cores to its host. | Neither moved. |
| `real`, the later run | 3 of 12 | The dealer's machine lost 4.3 cores to its host. Its partition refused about half of its jobs, even at 150,000 a minute. | It moved after 73 s. |
| 300,000 small jobs, with one node stopped for two thirds of the time | That node's leader. Three others each refused a few. | It got 0.19 of a core, where the others took 0.55. | It moved after 30 s, and refusals fell from 5.9% to 0.4%. |

Other nodes had room in each case, and used 3 to 5 of their 8 cores. 0.7.0 was partly lucky: with all nodes up, the slow machine led none of its 8 partitions.
The two rules that move a lead did not apply, or applied late. The runs did not record which condition failed, so these causes are from reading `consensus/fitness.py`:

- **A leader counts as starved** only if it is late with under half a core for 70% of the time. The leader on the slow machine had 0.77 of a core. The stopped node was near the limit of 70%.
- **A leader counts as robbed** only if most of its peers lose under a third as much. Here most hosts stole something.
- **Both need peers that have not been starved lately,** and a spell is remembered for minutes. On loaded nodes, followers wait for a core too.

The rule to try next: a leader that has limited jobs for its own lateness for a few seconds hands over to a node whose leaders are not limiting theirs.
That would move leads just when a cluster is full, so it needs the simulator and the overload tests first. [A patch](#a-leader-that-limits-jobs-hands-over) tries a form of it.

**More partitions made `real` worse.** With 16 in place of 12, it refused 8.4% with all up and 14.7% with five cut off, though hosts also stole more. A leader's CPU fell only from 0.68 to 0.56 of a core, and followers took 6 more cores in all.
After the cut, the dealer shared a robbed node with three other leaders, and the leases on the keys lapsed twice. 40 streams ended in `outcome_unknown`, and 20 in `stream_superseded` though no runner had failed. We did not trace those.

## A leader that limits jobs hands over

This was the first form of the rule, and was kept as a patch. [The product has a later form](leads-follow-room.md).

- **A leader is behind** once it has limited jobs for its own lateness for 3 s, with under 0.77 of a core. It reports the share of a core that it got.
- **Every other node estimates the share that a leader would get there.** That is the least of three: the share of its timers that are prompt, twice the idle share of its cores, and the share that its host does not steal.
- **The lead moves** if half of the peers offer 1.3 times as much. It stays if one of those was itself behind lately, since the estimates have then proved wrong.
- **It returns home** after two minutes at the soonest, and only once that node offers 1.3 times what it had.

### What it gains alone

Three fresh nodes do not show the wall: the rule for starved leaders moved the lead within 4 s, in both runs in which jobs were refused. So we first stopped both followers in spells for 3 s, which they remember as starvation.
About 4 s later we began to stop the leader for 62% of the time, in spells of 60 ms on average. The nodes had one partition and 130 jobs a second. They shared three cores with the clients, the servers and other work. The builds took turns, and the patched one logged its estimates.

| three runs each | without | with the patch |
| --- | --- | --- |
| The lead moved after | not within 20 s | 4.9, 5.2 and 5.0 s, and only once |
| Refused in the first 10 s, of 1,307 | 590, 706, 587 | 241, 282, 149 |
| Refused in the next 10 s, of 1,258 | 557, 739, 369 | **13, 0, 0** |

So one run still missed the target of none, and we did not trace its 13 refusals. A fourth run, which ignored idle time, moved the lead after 5.3 s and refused none after 10 s.
With all three nodes stopped for half of the time, no lead moved in 20 s. That was one run as built, and one that ignored idle time.

On the virtual clock the lead moves once, and jobs are limited for under 4 s. It stays under a flood, and when all nodes are busy or about as slow.

### What failed

Each guard was taken out in turn, on the virtual clock.

| without | result |
| --- | --- |
| The wait before a lead returns home | It went to and fro: 66 moves in 150 s, against 1. |
| Doubting the estimates after a move that gained nothing | Five slow nodes that looked sound passed it on 10 times in 30 s, against once. |
| Idle time | Busy nodes with prompt timers moved it twice for nothing. |
| The need for half of the peers | One peer of four that looked a little better drew it. |

Two rules were set aside on paper. Asking whether a node's own leaders limit jobs says nothing about a node that leads none. The kernel's ratio of running to waiting is about 0.3 on the followers above, so no node would seem to have room.

### Limits, and what has yet to be run

- **A CPU that is merely slower is not seen.** The first leader in the table of causes had 0.77 of a core, and would stay. That needs a measure of speed, such as the time of a fixed loop.
- If the estimates are wrong for good, the lead can still move once in two minutes. After a move that gained nothing, this rule moves that lead no further for those two minutes.
- Nodes know nothing of other partitions' moves, and idle time is read only every 3 s. Several leads may move at once, and only the usual placement spreads them.
- **Not run:** separate machines, several partitions, stolen time, a container's quota, the fault simulator, the overload tests and the fault tests under load. The first question is whether loaded followers' timers are prompt enough for the rule to apply. Just before the move here, they offered only 0.3 to 0.5.
- Its 13 tests pass. So do those of who leads, of lagging, slow and quiet nodes and of admission, and 11 of the 14 in `test_slow_machines.py`. The other three were not run, nor was most of the remaining suite.

## The wall behind it: seven nodes are full

With five nodes cut off, the cluster carried 547,000 small jobs a minute, against 490,000 last time. Leaders on four of the seven nodes refused jobs, and the median leader ran for 0.62 of the time and waited for 0.29.
The leaders' priority was in force, and their wait in the table above fell from 53% to 43%. Other machines and other changes may explain that as well.
Most of those nodes were busy on 6 to 7 of their 8 cores, tunnels included, and followers took about 3.3 of those. So moving leads would gain little here. Nodes need more cores, or followers must do less.

## One leader stopped the whole pool's second drafts

A leader that refuses jobs tells its executors to make no second drafts. In 0.7.0 an executor served one partition. Now each serves all, and obeyed any one leader.
So one slow leader cost every job its second drafts, although runners' workers used only 0.43 of a core. That did not relieve the leader, which sees only the output that is kept.

An executor now obeys once half of the leaders refuse. All of them do when the executors are what lacks CPU. Clusters with one or two partitions behave as before.

| `real`, 30 to 60 s into each run | 0.7.0 | before | after |
| --- | --- | --- | --- |
| Mean time of a job's second attempts, s | 9.3 | 3.7 | 9.2 |
| Wrong answers among the jobs that ended | 9.7% | 12.8% | 7.6% |
| Jobs that had not ended, which flatters that share | 0.9% | 0.6% | 6.1% |
| Leaders' cores; runners' cores | 6.3; 111 | 7.9; 103 | 7.6; 101 |
| Refused | none | 1.0% | 10.7% |

The refusals after the fix began at the dealer's robbed machine, and leaders used no more CPU. So we put them down to the host, but one pair of runs cannot rule out the fix.
Before the fix, 14.3% of the jobs that ended missed, against 12.1% on 0.7.0 and about 12% [on one machine](where-the-time-goes-in-one-pool.md). The run after it was too short to give that figure.

## Agents

| | refused | cached, of an ideal 96 to 98% | first text p50; p99 |
| --- | --- | --- | --- |
| All up, 20 to 50 s after the last new load | 0.5% | 95.3% | 0.28; 5.7 s |
| The 10 s after five nodes are cut off | 0.8% | 96.1% | 0.38; 6.4 s |
| The next 40 s | 0.3% | 96.6% | 0.30; 22 s |
| The 10 s after a quarter of the runners are cut off too | 2.2% | 80.6% | 3.3; 42 s |
| 10 to 30 s after | 0.9% | 88.0% | 0.31; 29 s |
| 30 to 50 s after | none | 90.7% | 0.35; 26 s |
| 50 to 70 s after | 0.5% | 93.4% | 0.35; 19 s |

- **Only the leader on the slow machine limited jobs.** Of the calls that were open when the runners were cut off, 21 failed: 3 as `stream_superseded`, and 18 whose repeat was refused.
- **Turns no longer leave their homes.** Before the runners were cut off, all 96,000 that were counted went home. After it, 82,526 did, against 260 `left`, 87 `slow` and 33 `shared`.
- **So the slow recovery of the caches has another cause.** A conversation that lost its runner should be read again once, within about 10 s. The dealer moved 2,246 slots, and the survivors' routers may move conversations between their own servers, as [they did on one machine](keeping-conversations-home.md#results). Count that next.
- **Each node wrote 125 MB/s, against 12 last time.** Text is shared for a quarter of the retention, so with 100 s about every third turn is stored whole. That is the likely cause, and it makes this run harsher than one with the default retention.
