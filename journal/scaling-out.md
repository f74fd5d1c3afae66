# Many runners, and changes under load

## What could not be measured

The plan was 6, 12 and 24 runners on machines of their own, ten times the load with five nodes lost, a million jobs a
minute on 20,000 servers, and capped disks. No separate machines could be had. So none of those is measured on this
code, and the last such runs are in [leaders and executors](leaders-and-executors.md#ten-times-the-load). What follows is from
one shared machine of 32 cores, whose load average was between 25 and 85.

## What grows too fast

We read the code for work that grows with the square of the runners or the servers, and profiled 3 nodes with 8
partitions, 24 runners and 6,000 servers at 200 jobs a second.

| found | done |
| --- | --- |
| Every router's learning went to every other, each second. With 100 runners a leader would send 10,000 such messages a second. | Each router hears about a dozen others. It still learns from a dozen times its own traffic. |
| The warning about dead servers searched the list of servers for each one, which is worst in an outage. | It uses a set. |
| Reading a file of 20,000 servers takes 0.26 s, which on a slower machine is a leader's silence. | A reload reads it in a thread. |
| A router costs about 1% of a core however little it routes, for calibration and others' learning, and a runner has one for each partition. | Left. It is 4% of a runner of 4 cores at 16 partitions. Using only one router a process needs the leaders to agree on whose it is, and a rule by rank would move most slots whenever a runner is lost. |
| Each worker of a runner connects to every node for every partition. 400 workers and 16 partitions make 6,400 connections on each node. | Left, and untested. It is the first thing that we would look at in a run of a million. |
| `/v1/pool`, `/v1/status` and `/metrics` took 0.2 to 0.4 s. | Left. |

Assigning 1,250 servers to 60 executors takes 3 ms, and is no concern.

## A router that takes over

A rolling restart of three nodes missed 13.2% against 12.1% in a control, with nothing refused or failed. We expected the
steps that outlast a stop's 26 s, but those were about 115 of 80,000. The servers' counts and the queues showed the
cause. After each hand-over, 500 to 650 steps waited for the two stronger models for about 20 s, while a quarter of the weakest
model's traffic was gone. The new holder had priced a full pool as an empty one, for two reasons:

- Slots that still ran the last holder's requests could not be used, but were not counted as taken.
- A router that stood by had the others' learning, but not their prices or the models' speeds. Prices take about 40 s to settle.

With both fixed, the longest queue after the same hand-over was 273 steps, and it was back to the usual within 9 s.
The same holds after a crash, and for a new runner.

## Results

`benchmarks/cluster_changes.py`: misses among about 13,600 jobs, from 10 s before the change. Jobs that had not ended 90 s after
the last offer, about 1.3%, count as misses in both. Nothing was refused, failed or lost in any run.

| | restart | runner | 3 to 5 nodes | control |
| --- | --- | --- | --- | --- |
| before the two fixes, one after another | 13.17% | 12.72% | 12.47% | 12.07% |
| after them, one after another, at a load average of 40 to 85 | 12.62% | 14.69% | 13.35% | 14.34% |
| at the same moment, seed 1 | 12.90% | | | 12.32% |
| at the same moment, seed 2 | | 13.10% | 12.91% | 12.59% |
| at the same moment, seed 3 | 13.34% | | | 12.32% |

The second row says only that a crowded host costs more than any change. **The restart misses its target of half a point**, by
these two runs, and they cannot show that the fixes gained anything in misses. A difference has a standard error of 0.4 points.
Three causes remain, and we have not separated them: steps that outlast the stop; second attempts that a draining executor has
no slot for; and a router that stood by, which predicts jobs about a third too short for its first minute.

`benchmarks/runner_scaling.py`, with three runners on each core and two partitions:

| runners | completed of offered, a second | runners' cores | jobs a core-second | busiest node, server and load process |
| --- | --- | --- | --- | --- |
| 6 | 232 of 359 | 1.95 of 2 | 119 | 0.30, 0.57, 0.47 |
| 12 | 491 of 722 | 3.90 of 4 | 126 | 0.45, 0.48, 0.51 |
| 24 | 784 of 1,445 | 7.42 of 8 | 106 | 0.50, 0.42, 0.47 |

That is 2.1 times and then 1.6, against a target of 1.8 on real machines. The runners' cores were the limit. In the last row other
work took 7% of them, and we do not know why a job cost 19% more there. An earlier series gave 249, 501 and 710. It does not
count, since its first two sizes were offered no more than they ran, and the load average reached 84.

That series turned out to have shared its cores with a fault test. With the runners' cores left alone, `d54893f` carried 228, 455 and
973 jobs a second, which is 2.0 and 2.1 times. These runners are a third of a core each, so it shows that nothing central limits 1,000
jobs a second, and says little about 24 real machines.
