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

## The rules in 0.8.0

[The manual](../docs/architecture.md) gives the outline. These details matter only to someone who changes the code.

### Calling a partition

Each node tells the processes connected to it who leads, and whether it can serve. A node's workers believe their own node, and a runner goes by what most nodes say.
One loop (`gateway/caller.py`) does all the retrying:

| request | goes to |
| --- | --- |
| A submit, a subscription, a change of settings or nodes | The leader. If that link is missing, silent or slow, another node forwards one try. |
| A read or a list | The node's own copy, or for a runner the node with the fewest open requests. |
| A cancel, an append, feedback or a deletion | That same copy, which checks it against the job and then calls the leader. The index of the new entry serves as the read index for the reply. |

News of a later term ends the wait for a leader's answer, so a paused leader holds nobody up. A request's context (`eventloop/request_context.py`) has its time limit and counts the tries
that may have taken effect. Once there is one, every refusal is a 504.

### Live text

A new live job runs in the process that received it, if that has slots and room and the prompt is too short for a prefix cache to matter. Otherwise it runs at its conversation's home.
A watcher subscribes at the leader, which passes that on to the job's executor. The text does not go through the leader (`leader/drafts.py`):

| the client's process | the text's way from the executor |
| --- | --- |
| Is the executor's own | None. While many streams are watched, most text goes straight from the model's stream to a job's only watcher, and the executor gets it later (`eventloop/listeners.py`). |
| Keeps the partition | One link. |
| Is another worker of a node | Through its sibling that keeps the partition. |
| Is on a runner | Through a follower, or a sole node. |

If the executor has no link to that node, the leader passes the text on. Watchers renew every 3 s and at any gap, saying how much they have, so lost text is sent again.
Text names its job's hand-out, and a watcher ignores any from an earlier one than it has seen. Once a new leader has heard the claims, each job's executor outranks those of earlier terms.

A watcher's process keeps the text of a live step that could be continued. A job's next executor announces its hand-out to the watchers. Each then stops taking earlier hand-outs' text, and only after that
reports what it has, so a paused executor that wakes cannot add to it. The step waits up to 1 s for the reports (`executor/stems.py`), and goes on from the longest. Nothing of this is replicated.

### Chats that nobody waits for

The job of a chat with no idempotency key is marked as attended. The process that serves the chat renews a 7 s lease on the job every second (`gateway/attending.py`), and so does one that serves a proxy's repeat.
The leader cancels the job once all of its leases have lapsed (`leader/attendance.py`), unless the job waits for its client. If some process has fallen silent meanwhile, the leader first only takes the job from its executor, for up to 60 s. A new leader begins with a full lease on each such job, or with 4 s after a planned hand-over.
Before a process tells a caller to read the job later, it has the leader commit an `Unattended` record, which ends the need for leases.

### Overload

| what runs short | what guards it | past the limit |
| --- | --- | --- |
| A process's CPU for requests | `eventloop/cpu_queue.py` begins 8 ms of work in each turn of the loop, or half of a longer turn, fairly by tenant and kind. It holds back those who have spent their share. | A wait, then `busy` for the tenant's new jobs, then 503. |
| Its time to parse and refuse them | `api/arrivals.py` lets 512 requests begin in a turn, so that timers and heartbeats go on in a flood. | A wait, unparsed. |
| Its time to decode them | Once a tenant's jobs are refused for the scheduler's own CPU, `api/shedding.py` refuses most of its further ones undecoded. `api/repeated_refusals.py` does so without parsing HTTP, if a request's head repeats one that was just shed. | `busy`, at once. |
| Its connections, and memory for bodies and replies | `api/capacity.py` | A tenant loses its idle ones, then gets 503. |
| Memory for reading the archive | A `Room` each for jobs, lists, feed pages and reports, so that a slow scan holds up no read of a job. | A wait, then 503. |
| The leader's time to read submits | `gateway/intake.py` sends a window of them for each read index, and few from a process that is starved of CPU. It repeats the leader's refusals for like jobs. After a slow read index, it sends no large job that has under 6 s left. | A wait, then `busy`. |
| The leader's links | `gateway/text_window.py` admits a second's worth of new jobs and appends, or at least 1 MiB. Appends pass another on their way to the leader, and those under 4 KiB have their own. | A wait, then `busy`. |
| Links, for outputs | `admission/output_window.py` leaves a second's worth uncommitted, or at least 1 MiB, at each executor and at the leader. | A wait, in turns by tenant and job. |
| Links, for ended jobs that are compressed as a whole | `consensus/leadership.py` leaves 1 MiB of them uncommitted. | The job is archived as its records are. |
| A link to an executor, for labelled jobs | `leader/lessons.py` leaves 1 MiB unread. | A wait. Past 64 MiB, routing does not learn from the largest. |
| CPU, memory and disks for accepted jobs | `admission/controller.py`, at the leader | `busy` |

`busy` promises that no job has the request's key. So refusing a submit that has a key takes a read index, and refusing any other takes no message.

### A job's steps

| | in `jobs/` | what it is |
| --- | --- | --- |
| What a client sends | `bodies.py` | Strict types with every limit. Each narrows a stored type. |
| What is stored | `request.py`, `messages.py` | Types with no limits, which pass over unknown fields. |
| A step id | `step_ids.py` | Names a step, an item or a round in records and orders. A plain step's is its index. |
| `JobProgress` | `progress.py` | Says what is `ready()`, holding back any step that sees a tool call with no result, and gives each step's `inputs()`. Executors and readers work it out from the request and the commits. |
| Shared text | `shared_text.py` | A turn's new messages are a `Part` record, and its acceptance has only a head. The leader picks the parent (`leader/shared_text.py`), and deletes needless parts (`gateway/part_keeper.py`). |
| A prompt's size | `prompt_size.py` | Measures a prompt by its content parts, and has the one estimate of tokens. |

Replicas and leaders never unpack a job's steps. They know only which ids are committed, and take the executor's word on which output is the last.
So an executor holds back an output that may be the last until its others are confirmed.
They also take its word that a job can run nothing until tools' results come. The leader records that as `Waiting`, if the job is still at the version that the executor saw,
and hands the job out again after the next `Answered` or `Appended` record.

An executor gives each running step a **branch** (`executor/run.py`), which its router sees as a task. A branch goes on to the next step, so a chain has just one.
Tenants share a limit on further ones (`executor/branching.py`).
A whole job stays on one executor, whose leader tells it of each append.

Chats and responses are restated as one request by an adapter for each protocol (`api/protocols.py`). A repeat under a key is the same job if the client's
body has the same digest, or makes the same job (`jobs/repeated_requests.py`).

### Changes of leader and executor

An executor is connected to every node, and in each partition follows the leader with the highest term
(`leader/protocol.py`). After a start, a node's executors follow none until that node has heard a leader. Who runs what is not replicated.

| when | what happens |
| --- | --- |
| The leader changes | Requests run on. New ones start only if the executor still follows some leader. Executors tell the new leader what they hold and run, and again send the outputs and failures that they do not know to be committed. What nobody claims within 1 s is handed out again. A live runner that may hold slots gets 5 s. Of two claims to a job, the later hand-out wins, so live jobs' outputs wait until all have claimed. |
| The leader wakes from a pause, or loses an executor that has jobs | It hands out nothing until a majority has confirmed that it still leads. |
| An executor disconnects, is silent for 2 s, or echoes a ping over 5 s late | Its slots and jobs go to the others, most urgent first, and its running steps start again, or go on from their live text. A long message on its way is no silence, and a late executor stays if no other could do better. |
| An executor wakes from a pause | It starts nothing for 0.2 s, while it reads its orders. |
| An executor stops or is no longer needed | It gives back waiting jobs at once, and the others as their steps commit. It keeps one of a judge's slots until its last outputs are graded or its stop is nearly over, unless that is its only one. One that stops waits out silence, and an election while it reaches a majority. Any other gives back a step that stays silent for 8 s (20 s before a first token). A job with parallel steps can move only when none runs. So one that is only no longer needed takes no new jobs, but keeps a share of the slots until such jobs end, or until new jobs need them: one is refused, or they need over half of a model's and both do not fit. |
| An executor has far more jobs than its slots warrant | It gives back its most patient waiting jobs. |

Safety depends on none of this. The leader
proposes one output for each step, from the job's present hand-out, and an executor builds on its
output only when told that this very attempt was committed. It keeps a job through a change of leader only if the log holds
every output and append that it knows of, which a log on an old disk may not.

### One request to a server

A router makes an **attempt**, which holds the step's inputs and the model's settings as they were then. `runtime/executor_host.py` takes it from there:

1. It may wait for money, for the server's list of models and for a connection.
2. Just before each write, `Router.confirm` checks that the model is unchanged, lists that server and may see that text. If not, the attempt is closed and its step is routed again. A scorer gets the output only if the same check still passes.
3. Whether it is answered, fails or is closed, `_end` frees its slot, settles its money and counts its tokens.

A job and each append carry the version of the settings that accepted them. An executor starts no step until it has that version, and has heard
that its settings were current within 4.5 s before the job reached it (`executor/settings_gate.py`). If that takes over 2 s, its slots and jobs go to the others.

### Settings

The first partition's log holds named **documents**, which the whole cluster shares. A process changes one by compare-and-swap: it
works out the next revision from its own copy, and tries again if another came first. One document is the settings, whose rules are in `settings/`.
Another is the table of the ids that servers answer with (`routing/model_ids.py`).
The third is the dealer's roster.

The others make up the **ledger**, which only the leader revises (`runtime/treasury.py`). Each process sends it one kind of report, and it keeps running totals of paid models' money, the last minute of tenants' quotas and each day's usage.
Of those, processes are sent only the list of tenants that are at their quotas.

Every process asks for the documents four times a second (`runtime/cluster_settings.py`). The answer says how long ago that node's replica was last
known to be current, which every heartbeat renews. A process honours keys, and lets jobs expire, only while that was under 4.5 s ago.
