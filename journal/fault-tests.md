# Checking the promises from outside

## The problem

The model check and the simulator run the cores. Neither sees sockets, the event loop, the HTTP
layer or a real disk, and a check that looks inside a node shares its authors' assumptions. So the
checks of `keelhaul chaos` were written from the API's promises before any of the scheduler's code was
read, and they judge only what clients and model servers saw.

## Options

| question | tried or weighed | chosen, and why |
| --- | --- | --- |
| How to judge reads | A general linearizability search; a rule for each promise | Rules. A job's state only grows, so "no less than any read that finished earlier" is a running maximum. A record of 295,000 jobs and 3 million calls is checked in about a minute. |
| How to see a step that was run and thrown away | Asking the nodes; the servers' record | The servers' record. Every output is unique, so a prompt names the very attempts that it was built on. This also shows a second job that no client was told of. |
| Partitions | Network namespaces; proxies | Proxies, which need no root and can deliver held-back bytes late. Nodes must all know a server by one URL, so that proxy tells them apart by API key. |
| Disks and clocks | FUSE, `LD_PRELOAD`, `RLIMIT_FSIZE`; wrapping Python's calls | Wrapping: no root and no compiler. It misses SQLite's own writes, which the runs on separate machines cover with real power loss and a really full disk. |
| Fail-over time | Nodes' logs; clients' waits | The longest wait for a verdict on a job sent only to sound nodes. It includes queueing at the survivors, so it reads higher than the election does. |

## Bugs that it found

1. **A deleted job came back under its old id, with other outputs.** A node whose reply was lost
   kept retrying its submit. Meanwhile the client repeated it elsewhere, saw the job end and deleted
   it. It first showed as unexplained extra violations under a planted bug. Jobs 20 times faster than
   usual then reproduced it on the real code. Fixed in c7c7165: each try has its own id.
2. **Reservations on a server that answers probes but generates nothing.** Each new request sent
   there reserved for its first 3 s, so the server never reached zero. Fixed in the router.
3. **Answers after 10 to 16 s.** Ten seconds after all 12 machines lost power, one node answered in
   0.2 s on old connections and in 10 s on new ones. uvloop accepts one connection for each turn of
   its loop: 300 turns for 300 connections, where asyncio takes 3. Slow answers make clients open
   more connections, so it feeds itself: 3 one-worker nodes at 500 jobs a second stopped answering
   for good within seconds. With batched accepts and shedding, that load gets 60% accepted and 40%
   `busy`, all in time. It is now the scenario `busy-nodes`.
4. **Recovery took 5 s too long** when a first request for a peer's log was dropped. Fixed.
5. **A backfill shut out the node's own votes.** Once a node could be ready before it had the ended
   jobs, nothing tested that state: clients read old jobs only after the last fault, and a small
   archive is copied in a moment. The scenario `refill` holds it open with a large archive and links
   of 2 MB/s. Pages of 2 MiB, one for each shard, queued ahead of the frames. The node was unready
   nearly throughout, and with another node killed the two that were left acknowledged next to nothing
   for 12 s. Fixed in 94ddf68: pages are sized by their round trips.
6. **An emptied node copied from the slow, incomplete peer**, though a whole one was in reach, and
   took 38.8 s. It depends on who owns the shards, and showed in one of four runs. Fixed in 0f43ee6.
7. **A reservation 6.9 s after a server froze**, on 1 server of 60 on separate machines.
   `relapsing-servers` reproduced it: a 33rd request reached a server of 32 slots 3.6 s into its
   freeze, apparently from a cell that had just been lent them, and any new request counted for 3 s.
   Fixed in 446923c: nothing is reserved on a server that has shown no life for 4.5 s.

## Where the test was wrong

No seed, load or promised limit was changed to get a pass. These were changed:

| false alarm | cause | replaced by |
| --- | --- | --- |
| Clusters never came back from a power loss | The rig zeroed writes that no `fsync` followed, but the log is opened with `O_DSYNC`. | The rig reads the descriptor's flags. |
| A second chain of outputs after a deletion or retention | A held-up submit may rightly start a new job once the key is free. | Allowed only with a new id, and only if a submit was unresolved. |
| A job "never seen to end" | Its deletion beat its last read. | Allowed only if a server finished its last step. |
| 30 of 240,000 jobs "lost" | They were still streaming. The longest jobs take over 7 minutes, and the run waited 3. | Such jobs are cancelled after 60 s, and must have had a request at a server in the last 5 s. |
| Descriptors rose from 142 to 247 | They were counted under load, with the clients' connections. | Counted at rest before and after, with the same limit. |
| Tokens reserved on a server with no request | The requests arrived 2 s later, and the check allowed 1 s. | The 5 s that the promise gives any silent request. This is looser than before. |
| A request 57 s after its job was cancelled | A resumed owner sent it in the second before it learned that it was deposed. | The excuse for a paused node lasts until it is ready. |
| Acknowledgements of 1.2 s in calm running | Full garbage collections in the clients. | None are run, and the report states the clients' worst lag. |

Checked independently: none of the eight hides a lost job or a wrong answer. The rig, the deletion,
the descriptors and the collections are as strict as before. Two were looser than they had to be, and
were tightened: a job that outlasts the run must not be in a loop of retries, and a second chain
always needs a second submit. Two remain looser, and match what is promised. The 5 s for a request
on its way still catches the planted leak, 150 times. The excuse for a resumed owner admits a real,
harmless request for a cancelled job. One change is not in the table: `soak` went from 1 worker a
node to 4 after it collapsed, and `busy-nodes` keeps that load for 40 s, not 7 minutes. That one was not as
strict: run again with one worker on `86b7ddd`, it loses nothing but breaks the timing promises.

Later, the new scenario `flood` reported 328 jobs as stuck. Every slot was still full when their clients
gave up, 60 s after the load: they were queued, most with deadlines minutes away. Its drain is now
300 s, in which they all ended. No check changed, and an independent review found it as strict on what
is promised.

### A request long after its cancel

`cancelling_ends` once saw a request arrive 11 s after its job was cancelled, just after a node's cut
from the servers was mended. Either the node had sent it late, or the proxy had held it, and the record
could not say which. So the proxy now adds the time of sending to each request that it holds.

In 23 such cuts (`--fault no-servers --duration 240 --seed 703`), the proxy delivered 429 held requests.
Seven arrived 5.4 to 11.4 s after a cancel. **All seven had been sent before it**, and each was closed within
17 ms. None was sent late. They came 0.02 to 0.08 s after the mending, while the node still counted as hindered,
so the old check excused them. The one that failed came after 0.2 s, on a busier machine. Its record is
gone, so that it was held is an inference.

A held request that was sent in time now has its 5 s from its arrival. One that was sent over 5 s after
the cancel, or that stays open, fails as before; `tests/chaos` has both. Widening the fault's span would
have been simpler, and would have excused late requests too.

### Where it was too weak

The test was too weak three times. Clients that fell behind offered fewer jobs, which hid delay; jobs
now count from when they were due. And the planted bug that reports an unknown outcome as a refusal
went unseen at first, because the client's retry hid the job that it had created. A 200 with no
earlier submit that could have created the job is now a violation. A second planted bug, no sync,
was missed once only because its patch kept the nodes from starting. And `no_false_404` counted retention
from a job's last request, so it excused a job that expired the moment an outage let it end. It now
counts from the end of that outage, and fails on release 0.1.0, which had that bug.

## Runs on one machine

32 cores, shared, with a load average from 35 to over 400, so their timings mean little. `mixed` is
every kind of fault once, with 2,700 to 8,600 jobs.

| commit | run | result |
| --- | --- | --- |
| 9b89049 | kill, pause, partition; 3 nodes, seed 1 | passed |
| 1e2b547 | `mixed` on 1, 3, 5 and 12 nodes | stopped: the rig's `O_DSYNC` mistake |
| 579e7b9 | the same, seeds 1, 3, 5 and 12 | bug 2 in all four; two false alarms about deletion |
| 579e7b9 | partition, pause and deaf at speed 20, seeds 1 and 2 | bug 1 with seed 1, which passed on a703bba |
| 88ecc7a, f14c781 | `returning-server`, `failing-server`, `racing-outputs`, `retry-storm`, `cut-and-restart`, `interrupted-recovery`, `deposed-owner`, `full-disk`, `clock-steps` | passed |
| 88ecc7a, d5b7345 | `abandoned-work` | the false alarm about descriptors; then passed |
| d5b7345, 85d617b | `burst` | the false alarm about long jobs; then passed |
| a703bba | `mixed` on 3 and 4 nodes of 2 workers, and on 5 and 12 | bug 2 in three; 12 passed |
| 2303d90 | `mixed` on 1 node | passed |
| 2303d90 | `soak`, with one worker a node | collapsed: bug 3 |
| 5a59eb7 | `busy-nodes` | passed |
| 85d617b, with the checks of 1afdec9 | `mixed` on 3 and 12 nodes; `slow-probes` | passed |
| 85d617b | `soak`, on a machine starved of CPU | Failed: one answer after 10.3 s, 142 replies of 503 or 504, three moves of shards with no fault, and median disk use up 23% as more jobs were accepted. Nothing lost or wrong. |
| just before 6952622 | half the disks emptied, restored backups and a restart in a bare majority, on 2, 4 and 12 nodes | passed |
| 6952622 | the nine planted bugs | Eight caught. The forgotten key was missed, since no client repeated a key after its job's end any more. Now some do, and it was caught on 86b7ddd. |
| 86b7ddd | `mixed` on 1, 3, 5 and 12 nodes, and on 4 of 2 workers | passed |
| 86b7ddd | `soak` with one worker a node, at about twice what they can take and a load average up to 170 | Failed: 1,166 of 1.1 million calls answered late or not at all, 9,128 replies of 503 or 504, nodes shown as down, and median disk use up 28 to 40%. No collapse, and nothing lost or wrong. Not fixed; stated as a limit. |
| aaa61eb | `mixed` on 1, 3, 5 and 12 nodes, seeds 401, 403, 405 and 4012; `soak` | passed |

For release 0.1.0 the list of promises was drawn up again from all the docs. That added keyless
submits, reloads, `/v1/cluster`, restored backups, half the disks lost, and a restart in a bare even
majority. Doing so once more for 0.2.0 added lists, the late limit of retention, old jobs and keys
during faults, upgrades, and the scenarios `refill`, `long-outage` and `flood`. These runs had 2 to 9
cores each, at times shared with another run.

| commit | run | result |
| --- | --- | --- |
| fde7c80 | `mixed` on 3 nodes; an upgrade from 0.1.0, one node at a time | Passed. Old and new nodes refuse each other and say why. |
| fde7c80 | a first draft of `refill`, short of CPU | bug 5, 110 times |
| 630a78f | `refill` | bug 5, 947 times |
| be9cbff | `long-outage`; an upgrade after a power loss | passed |
| fcb9424, with the checks of 62436ac | `long-outage` | 3 jobs expired early, as expected of that release |
| 6234579; d4c8484 | `flood` | The false alarm about queued jobs; then passed. In the first, 17% of the admitted jobs were late. |
| 13623a6 | `refill` | passed |
| 59f9357 | `refill` | bug 6 |
| 59f9357 | `mixed` on 1, 3, 5 and 12 nodes; `refill` on 5; `long-outage`; `flood`; upgrades by SIGTERM, by power loss and one by one; `abandoned-work`, `returning-server`, `burst`, `failing-server`, `retry-storm`, `slow-probes`, `racing-outputs`, `cut-and-restart`, `interrupted-recovery`, `deposed-owner`, `full-disk`, `clock-steps` | passed |
| 1c89721 | `relapsing-servers` | bug 7; passed with the fix alone |
| 59f9357 | `soak`, 288,425 jobs on 9 full cores | Passed, with 11% of the jobs refused. Checking its lists took quadratic time, so that was fixed and the same record judged. |
| 0f43ee6 | `refill`, seed 1; `relapsing-servers`; `mixed` on 5 and 12 nodes; `long-outage`; upgrades by power loss and one by one | Passed. One pass says little about bug 6, which most runs never met. |
| 0f43ee6 | `mixed` on 1 node; `refill` on 5; an upgrade by SIGTERM | passed |
| 0f43ee6 | the nine planted bugs | Eight caught. With the leaked reservation's patch the nodes stopped answering, so other checks failed but not its own. The patch named an attribute that had been renamed. Once mended, it was caught. |
| 0f43ee6 | `refill`, seed 2 | Failed `nodes_shown_truly` once: with the third node paused, the backfilling one was shown as down across its narrow link. Not fixed. |
| 0f43ee6 | `mixed` on 3 nodes, seed 703 | Failed `cancelling_ends` once: a request reached its server 11 s after the cancel, 0.2 s after a node's cut from the servers was mended, and was closed in 30 ms. Almost surely a false alarm: see "A request long after its cancel". |
| b2fbac5 to 05d24ca | the nine planted bugs | all caught |

### Release 0.3.0

The list of promises was drawn up afresh from the docs. These had no check under faults. The first row
is now `tests/api/test_clients_through_faults.py`, and the second the `rolling` way of
`benchmarks/upgrade/run.py`. The rest were tried by hand on 3 nodes of 2 workers, and have no such check.

| promise | how it was tried | result |
| --- | --- | --- |
| The Python client's retries and keyed chats make one job; feedback, `min_model`, `metadata` and filters on lists; no prompt or key in the logs; private files | Each node killed and paused in turn | Held. The first draft also passed with the chat's key ignored, as no chat was at a node when it died. It now fails then, 3 times in 3. |
| 0.3.0 runs beside 0.2.0 | Each release takes over from the other. The old way, `mixed`, excuses every node throughout. | held |
| A node in a minority gives its health, status and metrics, and refuses lists and chats | One node killed and one paused | held |
| A repeat finds its job after the workflow was edited | One node dead and one not yet reloaded | held |
| A draining server gets nothing | Each node killed and paused in turn | no request |
| 8 failed attempts a step, across fail-overs | Every request fails, and each node is restarted | 8 requests if the job ended within 2 s, and 10 across the restarts. Requests that a kill breaks off and those to `failing` servers are not counted; we did not tell which these were. |
| `submit --idempotency-key` repeats no job | The command killed after 118 of 300, with a node killed and one paused | 300 jobs |
| A chat that hangs up is cancelled; comments every 10 s; resuming after the last event; 409 before the end | One node dead | Held. On a first try, on overloaded cores, the chat's id had not come within 1 s. |
| A node's processes end together | SIGKILL to the parent, and to a worker | within 0.5 s |
| Deleted text leaves the disks | A search of the folders, with one node dead at the deletion | Out of the archives in 3 s, or 3 s after the return, and out of the logs in 128 s |
| An interrupted formation resumes | 14 kills, 13 of them when one node had its identity | held |
| Backups of running nodes restore a cluster | A bare majority, with 64 of 150 jobs unfinished | All completed, and kept their keys. |

TLS, the rotation of keys and the size limits are still tested only on a calm cluster.

All of these runs are of 2e82482's source.

| run, seed and cores | jobs | result |
| --- | --- | --- |
| `mixed` on 1 node, 9111; on 3 of 2 workers, 9103; on 5, 9105; 2 cores each | 2,903; 10,211; 12,226 | Passed. The clients lagged by up to 1.8 s. |
| `mixed` on 12, 9112, 3 cores; again with 9212, 8 cores | 12,615; 9,903 | Both passed. The first was starved, and its clients lagged by 4.4 s. |
| `refill`, 2 and 9102, 2 cores | 3,226; 3,239 | passed |
| `flood`, 9104, 2 cores | 5,139 | **Failed** `always_answered` 12,430 times and `recovers_unaided` once, with its client 11.8 s behind. Three other clusters had been started on its cores. The delays began in that second, 8 s before the pause, were alike at all nodes, and ended with those clusters. The resumed node logged that it was ready in 2.1 s, where the client saw 33.9. Nothing lost or wrong. |
| `flood`, 9104, 3 cores without those clusters | 5,217 | Passed, with a lag of 0.36 s. 16% of the first minute's admitted jobs were late. |
| `busy-nodes`, 9106, 6 cores | 20,574 | passed, and refused none |
| `long-outage`, 9108; `relapsing-servers`, 9107 | 4,997; 11,932 | passed |
| `soak`, 9101, 11 cores | 213,699 | passed, and refused none |
| Upgrades from 0.2.0: `rolling` on 3 and 5 nodes; `stop` and `kill` on 3 | 3,304; 4,634; 1,418; 1,340 | passed |
| `slow_hosts.py`, 1, 12 cores | 61,445 | passed |
| the nine planted bugs | | all caught |

Changed tests were checked independently. `test_long_outage.py` (75cbb6c) now waits up to 30 s for the
first expiry, which is looser, but no promise said that it comes at once. Old and new both fail if jobs
expire early or never, and in one try only the new one failed with expiry's holds taken out. 3bfbf21
restores the simulator's hunt exactly and adds a case. `test_strain.py` is as exact as before, but about a
laxer rule: steps may now queue for a share of the deadline, where 0.8 s used to bring refusals.

### An independent check of leaders, executors and changes of membership

The promises were listed afresh, and judged by a separate client, mock servers and checks that share no
code with `keelhaul chaos`. That program is not in the repository. It sent about 40 jobs a second in
bursts, 70% from one tenant, with hot keys, rival appends, live chats, tags, feedback and two readers of
the feed. Nodes and runners were killed, paused, wiped, given old disks, stopped and reconfigured, also in
mid-change, between 1 and 12 nodes and with 1 and 2 partitions. It cut no links and tried no disk errors.
The 32 cores were shared, at a load average of 10 to 82.

It caught a planted stale read, leaked reservation and forgotten key, all in one run. It missed
`false-refusal.patch` twice, having no stalled disks, and caught a cruder form of that bug.

| commit | run | jobs | result |
| --- | --- | --- | --- |
| fa0bf0f | two runs that move 3 founders to 1 founder and 2 new nodes | 11,261 | **Failed**: the change never ended. In one, the last reads ran out of time at the stuck nodes, which left 899 jobs unjudged. |
| fa0bf0f to 069bdb7 | 19 other runs, among them those two after the fix | 43,078 | passed |
| aef3f8b; f3679ac | `mixed` on 3 and 12 nodes, seeds 4103 and 4112; runners and changes on 5, 4205 | 17,918; 19,811; 6,331 | passed |
| 49506d3 | 11 runs | 27,099 | Passed. The slowest reply took 3.7 s. |
| 49506d3 | a flood of 16 slots, with faults | 2,632 | **Failed** five checks, through the test's own mistake: see below. |
| 49506d3 | that flood, with the same seed and the mistake mended | 2,628 | Passed, with 108,813 `busy` replies. The slowest stop took 22.4 s. |
| 49506d3 | `mixed` on 3 and 12 nodes, 4303 and 4312; runners and changes on 5, 4305 | 17,480; 17,344; 5,671 | passed |

**The bug.** The membership held no address for a founder, and the new nodes' file leaves out those that
are going. So they reached one voter where recovery needs two. The tests had grown from one node, or kept
enough founders. Since b73146d the first stage of a change records those addresses.

**The flood.** The test took its last reads 70 s after the load, while the servers were still full, and
so compared later events with unfinished jobs. Started again on that run's disks, the cluster had
finished all but 51 open jobs that waited for their client, and every output and prompt agreed with the
servers' record. The test now waits for an idle pool; nobody else has reviewed that change. The run does
show that in a lasting overload an accepted job can wait over 140 s between two steps.

Changed tests were compared with what they replaced.

| test | verdict |
| --- | --- |
| The tests rewritten for one leader | As strict: the time limits are the same or shorter. Those that went were about spreading one partition's shards. |
| `test_editing_the_file_changes_no_vote` | As strict, for the new rule that such a node waits and does not exit. |
| The planted "backfill is taken for a lost archive", now a scripted test | As strict: it fails with that bug planted. |
| The checks of `keelhaul chaos`, and the simulator | No limit was loosened. The exceptions are for appends and waiting jobs. The simulator has three more endings, so each older one gets a fifth fewer seeds. |
| The upgrade's checksum | It covers every field of 0.3.0 but `server`, which tenants now see in another form. |
| `test_slow_disks.py` | Looser than its first draft. With steady fsyncs of 1.4 s it bounds the first commit at 10 s, but with 0.4 to 2.4 s only the election. There the first commit took 7.0 to 11.5 s, and **over 10 s in 6 of 24 runs**. Not fixed. |
| The search with three crashes | Looser, since the leader could no longer crash. It can again in [a second search](membership.md#what-was-searched). |
| Three tests of naming a bad model or server | Looser: two pass on either of two seeds, and one allows a false alarm on one of three. They catch a broken detector, but not a somewhat worse one. |

## Runs on separate machines

12 virtual machines of 3 cores, two of 6 for the 600 servers and one of 8 for the clients, at 30,000
jobs a minute. Their traffic goes through tunnels that take about 0.4 of a core on each node.

| commit | faults | jobs | result |
| --- | --- | --- | --- |
| 88ecc7a | 5 killed; 5 paused; a rolling restart | 239,957 | Only the false alarm about long jobs. Waits of 1.13 s and 1.79 s, with client pauses of up to 1.26 s in them. No job was refused. |
| a703bba | Dead and frozen servers; power loss on 5 and on 12; a partition, an even split, a one-way cut; a node without servers; 30 ms with 2% loss; 5 disks at 20 operations a second; a replaced machine | 294,703 | Bugs 3 and 4, and the false alarm about requests on their way. Nothing lost or wrong. |
| 2303d90 | One node away for 5 minutes; a full disk; clocks stepped an hour each way | 195,670 | Every promise held. Ready in 10.9 s. The full disk cost 38 `busy` replies within a second, which that scenario's target of no refusal flagged. |
| 94be975 | 5 killed; 5 paused | 130,566 | Only the false alarm about a resumed owner. Waits of 1.61 s and 2.83 s missed the target of 1.5 s: with 7 nodes left, one worker each was saturated, and the median acknowledgement went from 20 to 250 ms. Misses were 14.2% and 16.3%, against 13.3%. |
| aaa61eb | Nearly all of the above in 10 minutes, on 4 cores and 2 workers a node; no full disk or long absence | 305,525 | Every promise held. Two targets were missed: the wait was 0.96 s for a kill but 1.67 s for a pause, against 1.5 s, and the rolling restart cost 18 `busy` replies, against none. Misses rose 2.6 and 2.7 points, within the 3 allowed. The clients' worst lag was 1.02 s, at an unknown moment. |
| dbb728b | 5 killed, paused, cut off and powered off, a minute each; a rolling restart. 4 cores a node from here on | 257,496 | Every promise held. Waits of 1.08, 1.40, 1.24 and 1.22 s. Misses rose 1.5, 4.7, 1.2 and 1.4 points, so the pause missed its target: 987 jobs got 429, beginning 4 s before it and 9 s after the last shard had gone home. The cause was not isolated. The rolling restart refused none of 44,267. |
| dbb728b | One node away for 5 minutes, and meanwhile delay and loss, slow disks, a one-way cut, a node without servers, dead and frozen servers and clock steps; then an even split, power loss on all, a replaced machine and 5 killed | 257,750 | Bug 7. Also one sample in which a sound node was shown as down, 15 s after the split, while 580 submits a second were being refused; no shard of either node moved, and the cause was not isolated. Nothing lost or wrong. The absent node was ready in 1.8 s and no job was refused in the next 30 s, but the split came too soon after for that minute's misses to mean anything. |
| 0f43ee6 | 5 killed and 5 paused as above; at once dead and frozen servers, then a rolling restart that did not wait for readiness | 169,679 | Failed three timing checks: 19 answers past 10 s, 3,008 replies of 503 or 504 from a sound majority, and 14 sound nodes shown as down. Nothing lost or wrong, and no late reservation. Waits of 1.49 and 4.27 s; misses rose 2.7 and 10.3 points; the restart refused 399 of 37,905. Five nodes, half the pool and the clients ran a test loop at half the others' speed, and the clients lagged by up to 3 s. That and the closer faults were not told apart from the three changes since dbb728b. Not fixed. |
| 4348bb0 | 5 killed, then 5 paused, a minute each; a rolling restart that waits for readiness. Before the fixes for slow machines | 189,995 | One sample showed a sound node as down, 5 s after its restart. Waits of 0.70 and 0.87 s; misses rose 0.3 and 1.0 points from 12.5%; the restart refused none of 20,232. |
| d481f3f | The same faults, seed and machines, with the first of those fixes | 174,669 | Every promise held. Waits of 0.62 and 0.68 s; misses rose 0.4 and 1.3 points from 12.3%; the restart refused none of 19,297, but 15.4% of those missed. |
| 7d56714 | 5 cut off; 5 powered off; one node away for 341 s, and meanwhile delay and loss, 4 slow disks, a replaced machine, an even split and power loss on all | 299,691 | Every promise held. Waits of 0.72 and 0.79 s; misses rose 0.9 and 0.6 points from 12.3%. No job was refused before the split; after the last power loss a few were, for 55 s. The absent node was ready in 2.0 s, but only 23 s of load followed. |
| 2e82482 | The faults of the last two runs in one of 875 s | 437,851 | Every promise held, and the targets for waits, misses, the rolling restart and the absent node were met: see [the figures](#what-faults-cost-in-030). Three jobs timed out. The servers' record shows a step of each started 9 to 16 times, and closed at each fault or return before the 100 s or more that it needed. Not fixed; stated as a limit. Four jobs were refused some 50 s after five nodes lost power, and the cause was not isolated. |

The last four runs drew mostly fast machines, on which even the code before the fixes met the timing
targets. So they show that the fixes do no harm. For slow machines the evidence is [on one machine](slow-hosts.md).

## What faults cost in 0.3.0

Every node led shards then, and a step started afresh whenever its shard moved.

From one run of release 0.3.0 with default settings: 12 virtual machines of 4 cores (AMD EPYC, with
traffic in tunnels), 600 simulated servers and 30,000 jobs a minute, recorded
with `keelhaul chaos record`. The faults came in this order within 15 minutes. With 437,851 jobs,
all 27 checks passed.

The **stall** is the longest wait for an acknowledgement or `busy` at a sound node in the fault's
first 10 s, so it holds queueing as well as the election, and the clients' own lag of up to 0.97 s.
**Ready** counts from the fault's end. **Missed** is the share of the next minute's jobs that did not
come back right and on time, and **refused** counts those that were never accepted. That minute may
run into the next fault.

| fault | stall | ready | missed | refused |
| --- | --- | --- | --- | --- |
| None | | | 12.3% | 0 |
| 5 nodes killed for a minute | 1.35 s | 2.1 s | 12.8% | 0 |
| 5 paused for a minute | 1.01 s | 0.6 s | 13.2% | 0 |
| Each node restarted in turn (the jobs of those 45 s) | 0.16 to 0.48 s | 1.0 to 1.7 s | 14.0% | 0 |
| 5 cut off for a minute | 0.86 s | 1.3 s | 13.9% | 0 |
| 5 without power for 30 s | 0.86 s | 2.3 s | 13.9% | 4 |
| One node killed, and away for 327 s, through all the faults below | 0.56 s | 2.4 s | 13.4% | 1 |
| 30 ms and 2% loss between three sites for 30 s | 0.57 s | | 13.6% | 0 |
| 4 disks at 20 operations a second for 30 s | 0.46 s | 0.2 s | 14.0% | 0 |
| A machine destroyed, and replaced by an empty one | 0.63 s | 1.2 s | 16.2% | 0 |
| An even split for 10 s | until it heals | 1.9 s | 21.9% | 91 |
| All lose power for 9 s | until they are back | 4.9 s | 15.8% | 106 |
| The absent node returns | | | 14.7% | 0 |

After the last power loss a few jobs a second got `busy`, for 85 s. The last row counts as late the
jobs that the run's end cut off.

**A step starts afresh whenever its shard moves**, so faults that follow each other closely can keep a
long step from ending. Three jobs failed in that way: each had a step of over 100 s, which was started
9 times or more, and reached its `timeout_s` of 900. No other job failed unless its client meant it to.

**Machines that are too slow refuse jobs, and keep the promises.**
`python benchmarks/saturation/slow_hosts.py --scenario slow-hosts --seed 1` slows 7 nodes on one machine
about threefold, so that its 292 jobs a second are more than they can run. It kills 3, pauses 3, freezes
servers and restarts each node. In one run on 12 cores, with 61,445 jobs, every check passed and no job
failed. The kill stalled it for 2.2 s and the pause for 1.7 s. It refused 21 to 24% of jobs, and 56% in
its worst minute.

In release 0.2.0, twelve nodes sharing two cores answered every request within 10 s at 250 jobs a second, but not at 500.

## An independent check of `e516a51`

A checker that shares no code with the product made a fresh list of the promises, and held ten recorded runs against it: 395,308 calls
and 21,678 jobs, of which 4,791 were background jobs, 3,986 in a trial and 638 written by 0.3.0. There were 80 kills, 21 pauses,
16 planned stops, 12 reconfigurations and 3 repartitions, with wiped and old disks and runners coming and going. No job was lost or wrong.
It did not cover network partitions, power loss, slow or full disks, retention or backups. `keelhaul chaos` covers the first three, and
passed its 30 checks on the same commit. Both ran on one machine.

It found three untrue sentences in the manual, and three tests whose limits had been loosened while a design was in flux and which
passed with the old ones. Those are restored. One test of agreement now sums three seeds, since one seed ranged from 0.62 to 0.84 around
a limit of 0.8; over ten seeds the router is no worse than before.

A test of live streams failed about one time in twelve on a busy machine. Its mock ended a body twice, and the stray bytes spoiled the
retry that reused the connection. The scheduler was right to refuse that reply, so the mock was mended.
