# A bare majority that is short of CPU

## The problem

On separate machines, five of twelve nodes were cut off under more load than the cluster could carry. Leaders were replaced after up to 17 s, the first partition had none for 27 s, and several new leaders stepped down again because "no majority answered".
With seven nodes left every one is needed, and the slowest had lost three of its eight cores to its host. Without the first partition nobody can confirm the keys, so every request was refused.

## Two causes

The first guess was that votes waited behind clients' calls. The simulator has no such queue, yet it showed both symptoms once one node's turns were long.

**A starved node's clock all but stops.** The failure detector counts a gap between ticks as 0.1 s at most, so that a pause is not taken for its peers' silence. With turns of a second, the 2.5 s that a late leader is allowed took 25.
But a process that has ticked twice has read whatever came before the first of those ticks. So the detector now also gives up on a peer from which it has read nothing for 2.5 s by that measure. A pause counts for one second of it.

| five of twelve lose power; the longest turns of most nodes, and of the slowest, in s | seconds to a leader, five seeds: before | after |
| --- | --- | --- |
| 0.1; 0.5 | 5.8 to 6.6 | 4.0 to 4.6 |
| 0.3; 1.0 | 9.3 to 11.8 | 5.5 to 6.9 |
| 0.5; 1.5 | 11.7 to 14.3 | 7.2 to 9.5 |
| 0.5; 2.2 | 17.0 to 21.6 | 11.7 to 13.3 |

The rest is those 2.5 s and about five of the slowest node's turns. A shorter limit for a leader that has been punctual would save one more second, and was not built.

**A leader's patience went by the median of its peers' slowness.** Dead peers look punctual, so with five dead the median was the *fastest* survivor. It now goes by the slowest peer that a quorum needs, if that is greater.
With three of seven dead and one stalling for up to 2 s, the leader stepped down in each of three seeds before, and in none after. `tests/consensus/test_slow_and_dead_nodes.py` has both cases.

## Two more things that the run showed

- **A node's sixteen processes waited for a core as long as they ran,** even when the machine was half idle. All woke at the same multiples of the wall clock, and admission took the queue for a lack of CPU. With over four partitions, workers now wake in four phases.
  Sixteen phases would have spread the leaders' orders so that executors could batch nothing. We did not measure this change alone.
- **Leads bounced** between a node whose host stole CPU and another. The first called itself fit again whenever enough peers were robbed too. The present leader now compares that node with itself before it hands back.

Runners still refuse everything once the first partition has had no leader for 4.5 s, because a removed key must stop working within 5 s.

## Peers before guests

With those changes the elections took 2 s, and the cluster still collapsed. The first partition's new leader got a third of a core, and its turns took 5 to 8 s, because each read all of its 255 links. So the first guess was right too.
A partition with 32 guests or more now gives their messages 50 ms of a turn, or up to 200 ms if other work makes the turns long. The rest wait in memory, where links take turns. Polls for the settings do not wait, and a leader blames no executor whose messages it has yet to read.
Not reading those sockets would have been simpler, but their links would then fall silent and close.

Three nodes shared a core with 30 busy loops, and 32 runners' workers offered 400 jobs a second for 36 s, repeating each refusal. These are single runs.

| | before | after |
| --- | --- | --- |
| Jobs acknowledged | 1,660 | 3,369 |
| Leads lost | 1 | 0 |
| Refusals for unconfirmed keys | 75,000 | 47,000 |
| Replies of 504 | 2,329 | 3,348 |

With 14 busy loops neither build collapsed. Nor did the large cluster in its next run, which also had a more patient dealer: with five nodes cut off it carried 490,000 of 600,000 jobs a minute.
A runner still fails its waiting reads when a node refuses them, and they come back as load. Holding them there is the next thing to try.
