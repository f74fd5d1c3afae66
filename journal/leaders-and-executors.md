# Leaders apart from executors

## The problem

In 0.3.0 the node that led a shard also ran its jobs, and every node led one. Three things followed.
Twelve nodes exchanged 132 messages a commit cycle, so eight times the nodes carried two or three times
the jobs. The numbers of nodes and workers were written into terms, shards and ports, so neither could
change. And a running step died whenever its shard moved, which a planned restart did twice.

Two wrong results had the same root. An error planted in accepting a job stopped its owner, and the
request was then retried at the next owner, until no majority was left. And after a restart with 30,000
patient jobs waiting, urgent ones were refused for a minute.

## What was built

A partition has one leader, which decides everything that goes into the log. Executors hold routers
and streams and store nothing. [The architecture page](../docs/architecture.md) has the result. These
were the choices on the way.

**Who runs a job is not replicated.** The alternative was a map of jobs to executors in the log, under
epochs. That adds a commit to every hand-out and two to a fail-over, and buys no safety: the leader is
the only proposer, knows its own uncommitted tail, and lets one output through for each step. After an
election executors say what they run. The one subtle case is an output that committed just before the
election: its maker must learn whether the committed text is its own. So each output carries a random
attempt number. The simulator has a planted bug that skips this comparison.

**Only the present assignee is believed**, for outputs as for failures. Taking an output from anyone would
save a step in a rare race, and would need the loser's path to work in two more states.

**The leader invites; executors do not search.** An executor is connected to every node and follows the
highest term that invites it. So a runner needs no replica to find the leader, and a node's own executors
use the same code. A new leader hands out unclaimed jobs once every connected executor has answered, or
after 1 s, so a crash, which closes its connections, costs no wait.

**Admission stayed with the router**, because whether a job can be served depends on its deadline, its
tenant and the models that it allows. The first version asked an executor about every job. That put two
hops and a third process's pauses into each acknowledgement. Now an executor with free slots that has
refused nothing for 10 s is not asked. It still judges the job afterwards, and if it would have refused, it
says so and is asked again. The price is a few jobs admitted at the start of an overload.

**New jobs do not go to the emptiest executor.** That was the first idea, and fails on paper: with 30,000
patient jobs a difference of 3% is a thousand jobs, so every urgent job would go to one executor and its
fraction of the slots. New jobs go by stride scheduling in proportion to slots, corrected for load within
bounds of a quarter and twice. Imbalance among waiting jobs is cured by handing patient ones back.

**As few routers as will do.** 0.3.0 split a pool whenever each part had 16 slots of the scarcest model.
One queue serves better and costs less, and a lost executor restarts the same number of steps on average.

**Slots are moved, not dealt.** 0.3.0 computed the deal from the configuration alone, so that all nodes
agreed without talking, and going from 12 holders to 13 moved half the slots. One leader needs no agreement.
It starts from what is held, and the same change moves exactly the newcomer's thirteenth.

**Partitions keep their own ports, logs and messages.** Letting partitions share frames would allow a large
default count, but needs one replica to span processes' worth of state. So the count is still chosen at
formation, from the pool, and `cluster.partitions` overrides it. A cluster that outgrows its partitions
(about 2,000 jobs a second each, by the design's estimate) can add runners but no leaders. That is the
design's main open limit.

## Errors that follow a job

Every place where the leader or an executor handles one job now fails that job and goes on. A first version
guarded the calls that seemed risky (unpacking, admitting, packing). A test that planted an error one line
further on stopped two nodes of three, so the guard moved out to the whole handling of a message.

For the router, 0.3.0 blamed the job in the call's arguments. But one job's output frees a slot, and the
router then routes another, so the bystander failed. The suspect is now the job in the innermost frame of
the traceback that holds one, and it fails at its second error. An error in `admit` or `feedback` does not
replace the router, or a client could restart everyone's steps at will.

## Patient jobs after a restart

Inherited jobs sat in the same queue as new steps, and the age of that queue was the signal for
overload. They now queue apart, by when they are due, and the leader hands out 4,000 a second at most.
`benchmarks/saturation/patient_restart.py` restarts two nodes of three with 30,000 patient jobs waiting on 30
servers, and 15 urgent jobs arriving a second. One run each:

| urgent jobs refused | before the restarts | from then until 30 s after |
| --- | --- | --- |
| 0.3.0 | 0 of 442 | 155 of 521 |
| leaders and executors | 0 of 440 | 0 of 796 |

The node that ran the jobs took 19.5 s to stop, against 0.8 s, because it let its steps finish.

## Measured

The design met its aims for what survives and what can grow, and missed those for CPU.
[The figures of 0.3.0](performance-of-0.3.0.md) are from faster machines, so it was run again beside each of these.

### One machine

`keelhaul bench cluster today`, in turn with 0.3.0, three times each, on a 32-core machine that ran nothing else.
The first two groups had a warm-up of 22 s and measured 8 s; the rest had 32 s and 10 s.

| | CPU a step, ms | acknowledgement p50; p99, ms | free-slot gap p50; p99, ms |
| --- | --- | --- | --- |
| 0.3.0 | 3.72, 3.35, 3.30 | 20, 17, 21; 41, 28, 40 | 17, 16, 19; 35, 27, 38 |
| first version: 12 executors, each asked about every job | 3.32, 3.05, 3.05 | 28, 27, 22; 89, 65, 42 | 20, 20, 17; 44, 40, 28 |
| that, with 6 executors | 3.20, 3.01, 2.82 | 21, 21, 20; 82, 43, 66 | 17, 17, 17; 27, 32, 51 |
| that, with naps of 2.5 ms and not 1 | 3.01, 2.97, 2.95 | 29, 23, 24; 91, 43, 86 | 23, 18, 20; 71, 33, 75 |
| 0.3.0 | 3.00, 3.32, 2.84 | 21, 21, 19; 53, 38, 47 | 19, 19, 17; 38, 33, 36 |
| 8 executors, not asked while they have room; followers write at once | 2.96, 2.97, 3.05 | 14, 16, 15; 61, 54, 42 | 12, 15, 12; 52, 68, 26 |

The target was 0.65 times the CPU. One leader does cut the messages, but a node that runs no jobs still takes
0.29 cores at this load, and twelve of those are nearly half the total. Its profile is flat: HTTP 25%, receiving and
applying entries 20%, the log's thread 15%. Meanwhile steps gained two messages, output checks and a larger router.

Twelve idle nodes took 0.70, 0.79 and 0.78 cores against 0.74, 0.71 and 0.62, on a busy machine. Executors' connections
to every node are the likely cause. The figures above come before outputs were batched again.

A lone node (`nodes-1`, 13 s of warm-up, a shared machine) took 4.20, 3.90 and 4.45 ms a step against 2.96, 3.09 and 3.15,
and 254 MiB against 219. I blamed its single partition, since the second worker then passes everything on, and gave each
worker of a lone node a partition. That was wrong: side by side, two partitions took 4.34, 4.57 and 3.90 ms, and one took
4.22, 4.05 and 3.99. The rule stays only so that one process does not lead for all of a large node's workers, as in 0.3.0.
The cause is not known.

Restarting five nodes in turn refused and failed nothing in either version. Misses by the minute were 15.4% before and
14.0, 14.1 and 15.4% during it, against 16.0% before and 15.7% during for 0.3.0. The machine was busy and this is one
run each, so the target of half a point is neither shown nor refuted.

### Ten times the load

Twelve nodes of 8 cores, 6,000 servers, 5,000 offers a second; the test loop took 7.3 ms. One run each, from 40 s to 90 s.

| | admitted a second | refused | machines busy, cores |
| --- | --- | --- | --- |
| 0.3.0 | 4,273 | 14.7% | 6.9 |
| first version | 3,325 | 34% | 6.8 |
| cycles lengthen when executors are late, not only the leader | 3,315 | 34% | 6.8 |
| also outputs in batches, and no second drafts while the leader refuses | 3,530 | 28.8% | 6.7 |

**Where CPU is the limit and there are no runners, the new design carries 0.83 of what the old one did.** Two of the
causes were mine. I dropped 0.3.0's batching of outputs as needless, since it was tied to the commit cycle, and it was
what kept the router's code in the processor's caches. And the limit on jobs can be set by the leader's lateness, while
executors gave up second drafts only by their own. Longer cycles, my first guess, changed nothing that these runs can show. The rest
of the gap is not explained, and these runs cannot separate the design's cost from that of the new router and output checks.

With the first version and 8 runners of 4 cores, 3,640 jobs a second were admitted from 40 s to 60 s, against 3,596
without. A machine's executors all get equal slots, but a runner's 4 workers had two each and a node's 8 had one, so the
runners were strained and the nodes kept most of the jobs. Sharing by what a process can do is the next thing to try.
Killing five nodes in that run for 40 s refused 73% in the first 10 s, 51% in the next 30 s, and 75% and 55% in the two
spans of 20 s after they returned. The target was 2%, for a cluster that was not overloaded to begin with.

With the nodes unable to reach the servers and 2,100 offers a second, 4 runners admitted 971 jobs a second and 8 admitted
1,862, which is 1.92 times against a target of 1.8. The sizes in the target, 6, 12 and 24, were not run.

### Why it was kept

Running steps survive elections, reloads and planned stops; membership and workers can change; runners scale; and the median
acknowledgement is a quarter quicker. Against that stands the loss at the CPU limit, where 0.3.0 had no remedy and this has runners.
