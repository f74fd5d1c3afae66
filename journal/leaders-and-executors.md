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
