# One `Ready`, and a read-only status

**The problem.** 26 files outside `consensus/` held the whole `Replica` and used 54 of its members. They reached through it into the failure detector, the elections, the recovery and
the limits, so none of those could change alone. Any of them could have proposed or stood for election. Its output came by three calls, from two files, in an order that nothing stated.

**The change.**

- `Replica.ready()` returns the heartbeat, the write and the events together, as etcd's raft does. `Partition._pump` is the one place that takes it. `GroupCommit`'s timer and its
  finished writes only say what the next one may hold.
- The parts of a replica are private. What the rest of a node may read is `ReplicaStatus`, and 12 files hold only that. `tests/test_import_rules.py` lists the 12 that drive a replica or propose to it.

It did not shrink the number of names: outside code uses 30 read-only ones and 26 others, since what it used to fetch through `detector` and `elections` now has names of its own. Readers
still see whole shards and peers' heartbeats, and consensus still knows the archive. Those go when backfill moves to storage and shards are dropped.

**Options.** None of these was built.

| option | why not |
| --- | --- |
| A `Ready` that always holds everything, as in etcd | Heartbeats and writes are paced, so that one of each covers a whole cycle, while events must be handled at once. Hence `may_beat` and `may_write`. |
| The overdue heartbeat through `ready()` too | It is sent from the middle of long turns of the loop, where no event can be handled. It stays a call of its own, `keep_alive`. |
| A status that is a snapshot | Each pump would copy it, and a request that has waited would read a stale one. |
| A status object beside the replica | It adds `.status` to every read by a driver, and checks nothing more than a base class does. |

**Behaviour.** Of 160 simulated schedules, ten seeds of each workload on three and five nodes, 159 gave the same trace and counters before and after. The other, `jobs` on five nodes with seed 2, differs between
any two runs of either version. On real nodes one order changed: a follower starts its write before it handles that turn's events, not after.

With 600 submits in a row at the leader, alternating on three shared cores:

| nodes | median ms, before | after | CPU ms a job, before | after |
| --- | --- | --- | --- | --- |
| 1 | 5.99, 5.79, 5.48 | 5.91, 5.63, 6.10 | 3.42, 3.28, 2.95 | 3.40, 3.00, 3.67 |
| 3 | 7.13, 7.46, 6.74 | 7.09, 7.45, 6.20 | 7.42, 7.35, 6.58 | 6.85, 7.37, 5.50 |

The differences are within the noise.
