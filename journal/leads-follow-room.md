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

## Questions for separate machines

1. Do 300,000 jobs a minute of `real` hold with all nodes up, and 10 s after one node is held to a third of its CPU? Run the code without the rule, and 0.7.0, on the same machines.
2. Does the rule do harm there, or move leads to and fro, above all with five nodes cut off?
3. At 1,000 agents' calls a second, with the dealer among five nodes that are cut off, can every acknowledged call be read back?
4. How many of 600,000 small jobs a minute are refused with five nodes cut off, and how quick are their acknowledgements?

One machine cannot answer these: the load takes about 190 cores, and the cause is in machines that differ. They need the last run's machines, so that the figures can be compared.
