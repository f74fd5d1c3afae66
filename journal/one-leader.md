# One leader for each partition, and slow disks

## One leader

Every node used to lead a shard and follow all the others: 132 messages a cycle on 12 nodes. Once
executors were apart from leaders, one node could lead a whole partition. Three things then stood in the
way of the gain.

**Reads.** A read at a follower asked every node for an echo, so a busy cluster still had all talking to
all. Now the leader relays a read index. That is two round trips and not one, but only for reads of live
jobs that do not wait. It also replaced the age that the leader used to send, so freshness no longer
compares two machines' clocks.

**Pacing.** Followers waited for a cycle of their own before writing, and the leader sent only after its
own fsync. With one sender that is pure delay, so both went.

`keelhaul bench cluster nodes-12 --warmup 8 --measure 8`, medians of two alternating runs, on a machine
with a load average of 40 on 32 cores. Only the bytes and the medians can be trusted:

| | one leader | and these two changes |
| --- | --- | --- |
| network, KB a step | 255 | 158 |
| acknowledgement, p50 / p99 ms | 21.7 / 43 | 15.2 / 50 |
| free-slot gap, p50 ms | 18.1 | 13.3 |
| CPU, ms a step | 10.7 | 10.9 |

We expected CPU to fall, and at this light load it did not: followers now sync once for each of the
leader's messages, where their own cycle used to merge some.

**Checkpoints.** Twelve shards had cut a checkpoint into twelve. One shard of 150,000 live jobs took
0.42 s to encode, in one call that holds the interpreter, against a time-out of 0.5 s. More shards would
cost something on every message. Encoding job by job in the disk's thread takes 0.66 s of CPU but stalls
the loop for 0.03 s, after 0.07 s to copy the lists. Chosen.

Partitions do not know of each other, so they spread by a rule and return to a home node. A lone
partition has nothing to balance, and stays.

On seven virtual machines with twelve nodes, two partitions and 50 jobs a second, the longest submit at a
sound node took 0.47 s when five nodes, both leaders among them, were paused, and 0.22 s when five were
killed. That is one run each, at a tenth of the load at which a leader on every node took 1.01 and 1.35 s.

## Slow disks

With five of twelve nodes off and five of the rest at 20 disk operations a second, a fail-over took 20 s.
An election lasted several fsyncs while its time-out was 0.4 s, so candidates unseated each other, and
every slow node called its own disk stuck and would not stand.

- Heartbeats carry the time of a write. Patience and the test for a stuck disk follow the quorum's.
- A candidate announces its term before it has saved it, so its fsync and the voters' overlap.
- Checkpoints and the archive wait for an election.

The first version compared each write with the quorum's latest, and leadership chased disks that were
all slow but uneven. The second remembered a slow write for 10 s at a time, and one schedule in 1,500
stayed away from home for over 15 s. The memory now fades by a third of a second each second.

That passed in the simulator and **failed on real disks**. Twelve nodes on seven virtual machines, two
partitions, 60 servers, 50 jobs a second, both leaders among the lost, 47 s of fault, one run each:

| | fail-over | submit, p50 | 504 replies | checks passed |
| --- | --- | --- | --- | --- |
| Timers only | 4.6 s | 2.7 s, then 6 s | 691 | 26 of 27 |
| And compaction put off | under 4.2 s | 2.7 s | 1, in the first seconds | 27 of 27 |

The simulator's new segment is free. A real one is five syncs in which the log takes nothing, and in a
bare majority each node's turn stops every commit. Putting it off is not a cure: after 16 to 32 minutes
of such disks, or sooner under heavy load, requests time out again for a while. Opening the
next segment beside the appends would be one.
