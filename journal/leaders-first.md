# Leaders first, and lateness that is not load

## The problem

On [separate machines](one-pool-on-separate-machines.md#the-walls-that-stand), leaders ran for half of the time and waited for a core for the other half. Jobs were refused while leaders used 0.42 of a core, and 3,824 streams broke when the first partition changed its leader twice.
All figures below are from four cores of one machine that other work shared. [A later entry](slow-leaders-on-separate-machines.md) has the run on separate machines.

## Calls that are under way outlast a doubt about the keys

A process honours no key once it has had no news of the settings for 4.5 s. A chat whose job ended in that time could not be given its answer, and was ended with `outcome_unknown`.

| option | verdict |
| --- | --- |
| Trust a key for as long as its call lasts | It breaks the promise that a removed key stops within 5 s. |
| Keep the answer in memory until the key is confirmed | Answers may be megabytes, and the job may be deleted meanwhile. |
| Read the job again every few seconds | At 8,000 jobs a second, a doubt of 10 s would add tens of thousands of reads a second to starved nodes. |
| **Drop the answer, wait for the settings, and read it again** | Chosen. A stream reads again for each heartbeat too, which shows a machine that is itself cut off. |

Three nodes had four partitions, and the process with the first partition was stopped on all three for 15 s. A runner had 40 streams and 40 waits open, in one run of each build.
Of those whose jobs were in the other partitions, all 53 broke before, and none of 57 after. Those in the stopped partition still end, since no copy of it answers at all.

**The first version also held calls at a node whose own links lagged,** where the caller is better off elsewhere. An older test showed it, but only in some of its runs. A call is now held only if its job can be read afresh within 2 s.

## Lateness that refusing would not cure

Admission held the mean lateness of timers at 30 ms. A process that its host stops in spells has such a mean with little to do, and refusing jobs does not lower it.

| sign of room | verdict |
| --- | --- |
| The machine's stolen time | It misses a container's quota and other processes on the same cores. Not built. |
| Idle time, from the kernel's counts of running and waiting | A wait for the interpreter's lock would count as idle, and so would stolen time. Not built. |
| **The share of the time in which a timer finds the process caught up** | Chosen. It needs no system call, and covers every cause. A process that is caught up for 40% of the time has room. |

Only the limit on jobs uses this. A first version gave it to the whole controller, and two tests showed that one tenant's large text then held others up for longer. Batching, second drafts and placement also still go by plain lateness.

| stopped in spells | refused before | after |
| --- | --- | --- |
| Four runners, for 30 to 70% of the time, under agents' turns (one run each) | 219 of 547 | none of 510 |
| A leader that uses 0.38 of a core, for 45% of the time (one run each) | 347, and its clients slowed from 800 jobs a second to 700 | none |
| A leader that uses a third of a core or less, for 35 to 55% (six runs each) | none | none |

The price is that a real flood is limited about half a second later, and then held a little later than 30 ms. In one pair of runs at 1,000 chats a second, 41 were served against 38, and the first token took 0.62 s at the median against 0.30.

## A leader gets the CPU before its machine's followers

Nine nodes in one session shared two cores, under `benchmarks/partition_cost/run.py`. That gave the shares of the large run: the leader ran for 0.47 of the time and waited for 0.49.
The clients slow down after refusals, so an offer above capacity gives uneven results. Each entry is one run.

| offered a second | niceness of the leader: 0 | -5 | -10 |
| --- | --- | --- | --- |
| 1,100: refused | 693, 0, 186 | 0, 0, 0 | |
| 1,100: the leader's wait for a core | 0.49, 0.47, 0.50 | 0.41, 0.38, 0.45 | |
| 1,400: carried; acknowledgement p50, ms | 883; 144 | 1,329; 183 | 1,398; 278 |
| 2,000: carried | 880, 476, 877 | 547, 887 | 2,116 |

**At -10 the leader no longer felt that the machine was full.** It refused nothing, acknowledgements took 0.8 s, and followers fell so far behind that a fifth to a half of the waits were unanswered. So -5 was chosen, though it gains only near capacity.
It needs a limit on niceness that allows it, which the systemd unit sets. Under a container's quota all processes are stopped together, so it would gain nothing there.

Not built: keeping followers off some cores needs no privilege, but leaves those cores idle while followers queue. Putting off the archive would move only 6% of a follower's time, by its profile.

## A slow machine beside others that have room

`benchmarks/saturation/slow_node.py` holds a leader's node to a third of its core. The load takes about half of the three nodes' cores. Each row is one run, and in each the lead moved once and stayed.

| how it is held | partitions | jobs a second | refused in the first 10 s | after that |
| --- | --- | --- | --- | --- |
| Stopped in spells, with or without these changes | 1 | 70 | none of 716 | none of 832 |
| Two busy loops | 1 | 80 | none of 827 | none of 1,217 |
| Two busy loops | 3 | 80 | 30 of 827 | none of 1,217 |

So that target holds at this size, though [not on 12 machines](slow-leaders-on-separate-machines.md). The first row shows that it owes nothing to the changes above.

## What was left

- **Links.** A leader no longer looks at each guest's link on every tick for traffic and long messages, which was 28 µs of 1,040 a job with 240 executors. We did not measure it again.
  A runner's workers still have a link each to every leader. Sharing one would add a hop in the runner for each message, and was not built.
- **Idle CPU** is unchanged, at 24 ms a second for a node's process and 10 for a runner's. The profile is flat. A node's ticks are 27%, and its messages about a third. Polls for the settings are 8% of a node's process and 17% of a runner's, and probes 18% of a runner's.
  Polling half as often would delay the roster, and spend a quarter second of the keys' lease.
- **Overload** still misses 80%. Ten times the load got 38 to 54 chats a second served, of a capacity of about 100. Refusals take about a fifth of the CPU, which leaves that target no slack.
  [Holding lateness at 45 ms](refusing-before-decoding-later-aim.patch) gave 58 against 44 in one pair, with first tokens twice as late.

## Questions for separate machines

1. Do 300,000 jobs of `real` hold again, with all nodes up and with five cut off? Run 0.7.0 on the same machines, in turn.
2. When jobs are refused, which processes are behind? Each leader logs that every 10 s, and `summarize.py` counts those lines beside the clients' causes.
3. Does the leaders' priority lower the 17% that seven nodes refuse at 600,000, and what does it cost acknowledgements? Start the nodes under `setpriv --bounding-set -sys_nice` to run without it.
4. Does any stream still end in `outcome_unknown` when the first partition's leader is cut off?
5. Why do turns leave their homes once a quarter of the runners are cut off? `counters.py` records that.
6. Does holding lateness at 45 ms raise what a bare majority carries, with no lead lost?
7. If 600,000 small jobs a minute hold with all nodes up, what gives way first on the way to a million?
8. At half of capacity, is anything refused 10 s after one of 12 nodes is held to a third of its CPU?

They need the machines of the last run: 12 nodes of 8 cores, 48 runners of 6, 24 machines of 4 for the servers and 8 of 8 for the clients.
