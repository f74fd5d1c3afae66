# Jobs stay off the processes that keep partitions

**Problem.** On separate machines, once the runners were full, jobs went to the processes that lead and follow partitions. Their commits slowed, and the cluster fell from 3,900 to 2,800 jobs a second.
Each of 8 partitions also held slots on all 6,000 servers, so each server was probed, asked for its models and connected to by at least 8 executors.

**Who runs jobs.**

| option | verdict |
| --- | --- |
| Never a process that keeps a partition, if there is any other | One runner beside 12 nodes would get all the work. |
| Never one whose machine has a spare worker | Does nothing for the run above, which had 8 partitions on 8 cores. |
| **That, and none at all once the others are at least five, and half as many** | A process that also keeps a log has about half a core left, so the others can then do as much as those left out. |

Spare workers used to serve partition `worker % partitions`, so with fewer of them than partitions some partitions had none. Now they take all partitions in turn.
The cost is capacity on a machine with one spare worker and many partitions, where only that worker runs jobs. Such a cluster needs runners or more cores.

**Who holds a server.** With 32 or more of a model's servers for each partition, servers are dealt whole, and only one at each boundary is shared. The holdings of 6,000 servers in 8 partitions fall from 48,000
to at most 6,021, and probes and idle connections follow holdings. Those are counts: nothing was run at that scale.
A hash of the address would never move a server, but with 75 servers each, partitions' capacity would differ by a tenth. Runs are exact, and one more server moves under four servers' worth of slots,
which may be used twice for the length of a step. A partition now loses a model if all of its own servers for it are down, though others are up. With nine tenths down at random, that has a chance of at most 3%.

**Cores.** A container sees its host's cores, so one with a quota of 2 could start 8 workers and be throttled. The default now reads the control group's quota. It also adds a worker for each partition, and goes up to 16.

**Tried and dropped.** Where every process keeps a partition, counting each as half again as busy should add executors sooner and shorten the tails (`sparing-the-log-headroom.patch`).
In `token-chunks` at full scale, acknowledgements took 106, 77 and 62 ms at p99 with it, and 70 in one run without. The median gap was 40, 24 and 23 ms against 24, and a step took 3.54, 3.36 and 3.29 ms against 3.28.
The full-scale figures in [the old tables](figures-before-0.8.0.md) are from the runs with it, also that of `real`, which was not run without.
