# The replicated log, and how its bugs were found

## The problem

An acknowledged job must survive any 5 of 12 nodes failing, and a node may come back with an empty,
damaged or old disk that it cannot tell from a good one. Raft assumes that a disk keeps what it
synced: a restored member votes at once, and can elect an owner that lacks committed entries. So the
log needed a recovery step, and a protocol of our own had to earn its place by being checked.

## The design, and what it was chosen over

These were decided by argument and then checked. Only the chosen side of each was built, but the
model's switches and the planted bugs show what happens without it.

| choice | instead of | why |
| --- | --- | --- |
| Every start is a recovery | Recovering only when the disk looks empty | A restored disk looks like a restart. |
| Reporters may be recovering, if their disks are trusted | Only nodes that are up, as in Viewstamped Replication | That never ends after a power loss on every node. The price is the limit on two overlapping bad disks, and the first bug below. |
| Half the cluster, rounded up, of other nodes | A majority counting the node itself | Its own disk proves nothing. Spin loses an entry on 3 nodes with one report fewer. |
| Crash vectors | Recovery alone | A node acks, is wiped, and recovers from nodes that lack the entry; the owner then counts the old ack. It needs 4 nodes: with 3, the owner is always a reporter. |
| A term belongs to one node | Raft's saved vote | A lost disk cannot forget a vote that is not stored, and a vote becomes a fact in the standing, not a message. |
| One frame with the whole durable state | Requests and replies for each shard | Any frame may be lost, and 12 shards cost one message and one fsync. |
| Copying a whole log with a higher position | Raft's search backward for a match | Positions never fall, which the proof of recovery leans on, and a log is named by its position, which keeps the model small. |
| A round of echoes for reads | Leases | Safety does not rest on clocks. |

## Three ways of looking

**Reading the design** before any code ran found two faults. A new owner that took the highest of its
clock readings could make the shard's clock jump, and a time-out fire early. And a node that is up
must not simply raise its incarnation on hearing of a higher one: it has to recover again.

**The model** treats a log as its position, lets a node adopt any term or position that ever existed,
and puts replies straight into the asker's tally. That removes the network from the state. The first
version chose peers inside each step and took 35 transitions a state; listing the choices as guards
made it 2.7 times faster. Four nodes with three crashes passed 12 GB unfinished, so that case starts
with an owner elected and has no old disks.

**The simulator** runs the real code. Most schedules use time-outs of 3 heartbeats in place of 7, and
last 2 to 6 s, because many short schedules with few kinds of fault each reach more corners for the
same CPU. The most useful check is not that an entry is lost but that it *could* be: at every commit
and every refill, it counts the disks that hold the entry.

## The bugs

Those in `replication/` have scripted tests in `tests/consensus/`. The long run was started four
times, with fixes in between. The last found only the `key_reused` bug, outside `replication/`, and
its `jobs` schedules were run again after that fix.

| bug | found by | fix |
| --- | --- | --- |
| **A committed entry on too few disks.** X, recovering, reports to Y and records Y's incarnation. X is wiped and returns under a number no higher than before, so no crash vector tells Y to drop the report. An owner then counts Y's forgotten ack. | Suspected on paper; Spin showed it after 16.6 million states, with 4 nodes and 3 crashes. No schedule ever did. | A second echo from the reporters |
| An owner kept its shard for ever without committing: a majority echoed it, but one of them had a stuck disk. | Schedules, 2 of the first 1,100 on 5 and 12 nodes | Fitness needs a majority of disks that are saving |
| Elections without end under a partial partition: a node stood against a candidate that only others could hear. | Schedules, 1 of the first 1,000 on 5 nodes | Wait for any candidate, unless every voter has lost its connection to it |
| A replica thought itself fresher than it was, after a fail-over set the shard's clock back or frames were delayed. A deleted job could be served late. | Reading; a new check then failed 17 of 1,000 schedules | Freshness on the node's own clock, from an echo of its own stamp |
| A refilled disk looked old to a peer that remembered its earlier count, and a later restart could deadlock. | Schedules, 11 of 11,700. The fault was in a first fix for the same worry, which assumed that the count of starts always rises. | A serial names its whole incarnation |
| A catch-up waited 5 s on a source that could be heard but no longer listened. | The longest wait of a batch of schedules that all passed | Ask another once it is out of reach |
| A shard dropped with its archive could be joined to its old, uncommitted tail at the next replay. | Reading | Write an empty checkpoint at once |
| Nodes with different counts of cells passed a shard to and fro. | Reading | Move only between nodes that agree |
| A half-connected owner kept shards that some healthy nodes could then not serve. | Reading | It hands them over |
| With every fsync taking 0.3 to 1.8 s, shards chased whichever disk had just been quick: about 75 elections on 12 nodes. | A sweep of steady slow disks. No property covered it. | A stuck disk stays in doubt for 6 s: at most 4 elections |
| That doubt made an owner hand over seconds after one brief stall, and disks that straddled the 1 s line still caused up to 25 elections. | The long run: 7 of 115,600 failed "unseats nobody", and 3 of the 4 that were traced were this | Doubt keeps shards from arriving, not from staying: 0 to 2 elections at every speed tried |
| A node blamed its own links for a peer's, because the other witness noticed the fault later. Seen only with the short timers. | The fourth of those; its seed is its only test | Wait at least two silences |
| Large jobs that ended together counted as a disk backlog after they were archived, so a healthy node refused entries for up to 8 s. | One `jobs` schedule of the first attempt at the long run | Drop archived rows by size |
| After a full start the first 7 nodes took every shard, and gave them back 2 s later. | Real processes | A node that is newly up stands only for its own |
| In the front: a submit that was retried reused its job's id. If the first try's job had been deleted or had expired, that id came back at version 1. | `jobs` schedules, 5 of 3,300 | A new id for each try |
| In the front: a submit whose lost first try had run its job was told `key_reused`, when that job had gone and another body had taken the key. | The long run, 1 of 7,600 `jobs` schedules | 504 whenever an earlier try is in doubt |
| In the front: a long poll spun on confirmations while its shard was marked out of step. | It hung the simulator | Sleep between them |

Two guards were added for faults past the limits: a process that is resumed from a snapshot recovers
again, and a node stops rather than join its log to another history's.

## Where the tests were wrong

- Archive pages of one row could not outrun 40 requests a second on a slow disk, so recovery never
  ended. Pages now hold at least what is added during one round trip. The limit is real, and documented.
- "Unseats nobody" was run with a backlog limit smaller than two jobs, so its healthy nodes were
  overloaded and handed shards over, as they should. That ending now lifts the limit first.
- It also had to allow for the new rule that both ends of a single broken link hand over. In return
  it now demands that every healthy node can follow every shard.
- Simulated servers went on hanging after the faults had ended, which alone could use up the 15 s.

Checked independently: none of the four hides a fault. The first, second and fourth remove a load or
fault that the property never covered, and leave its 15 s and every safety check alone; the tiny
backlog still runs in every storm and in the other endings. The third was looser, since nothing then
bounded how often the two ends' shards move. A scripted test now demands exactly once.

## What planting bugs showed

The first schedules missed 5 of 31 planted bugs in 2,000 seeds each, and took 724 seeds to notice a
recovery with one report too few. Random faults rarely leave an entry on a bare majority and then
strike exactly that majority, so one fault now does just that, and requests queue up at paused
owners. Two of the five changed nothing, because a frame with a higher term deposes an owner before
its acks or echoes are read; they were replaced. A missing crash vector is still the hardest to
catch, at over 2,000 seeds. A missing second echo went unnoticed in 5,000 schedules on 4 nodes,
which is the case for keeping both the model and the simulator.

## The rules in 0.8.0

[The manual](../docs/architecture.md#replication) gives the outline. These details matter only to someone who changes the code.

### Elections and reads

| part | rule |
| --- | --- |
| terms | A term is a counter, random bits and the candidate's id, so no two elections share one. To vote is to save it. |
| pre-vote | A node stands only if a majority has no leader, so one that is cut off unseats nobody. |
| winning | A majority has saved the term, with no log ahead of the candidate's. One that is behind copies the best log first. It serves once an empty entry of its own is committed. |
| slow disks | If a majority has saved the winner's very log, and was in no term between that log's last and this one, the votes commit the log, and it serves at once. A fail-over and a request then take three syncs and not four. A change of membership still waits for the empty entry. |
| following | An entry is taken only if it chains on the follower's last. Otherwise the follower copies a log that is further on. |
| read index | A reader asks the leader, which answers with its commit index once a majority has echoed a later heartbeat. If the two of them are a majority, it answers at once. There are no leases. |
| ended jobs | A node serves these without asking, if its last read index is under 1.5 s old. Heartbeats renew it. |
| time | Time-outs and retention use the log's own clock, which each leader resumes from the best reading among its peers. It can lose time but not gain it. Wall clocks only tell how long machines that rebooted were off, which can delay an expiry but never hasten one. |
| retention | The leader uses the committed `retention_s`, and expires nothing while it cannot confirm that. After an outage nothing expires for as long again, at most `retention_s`. |

### Recovery

Every heartbeat lists the incarnations that its sender knows: the **crash vector**. On learning of a
restart, a node drops that peer's earlier acks, votes and reports, since its disk may have lost them.

A disk is **untrusted** until its node has recovered if it is empty, fails a checksum, was made by
`keelhaul restore`, or is behind where a peer last saw it. Its node counts reporters that are themselves
recovering only if every voter is in reach. `--vouch` lets a node with a trusted disk recover with a bare majority, for that one start.

A node saves where it last saw each peer's disk with its next write, or after 0.25 s without one. On a slow or full disk it waits longer. A crash before then makes it forget, which is a known issue (L133).
A partition also distrusts a disk that another partition of its node has found rolled back.
Unless enough reporters are up, it waits for those partitions to hear the same peers. If every voter is in reach with its log, it waits for at most 5 s.

### Lineage

Each log keeps the index at which each of its last 256 terms ended. Within the fault model all logs agree on that.
Beyond it, a cluster may go on without entries that were committed, and the lineage then keeps the two histories from mixing:

- Heartbeats carry the sender's commit position. Two nodes are **apart** if one's lies outside the other's lineage. They ignore each other and say so, until the operator empties one side.
- A cursor of the feed that lies outside it moves back.
- Nobody leads with a log that ends before an archive in reach, since new entries would reuse those indexes.

`keelhaul recover` does not rely on this. It writes one checkpoint past all that its folders hold, under a new cluster id, which every link checks.

### Planned restarts

With an odd number of nodes, a bare majority is one reporter short. So on SIGTERM a node makes a last write and
names the peers that are up as **witnesses**. Each remembers the stop in memory only, and attests just
the first start that it hears of. If all attest, they make a majority with the node, the disk is the one that stopped, and the membership
has not changed, the node completes a majority as if vouched for. A copy of that disk is not attested
once the node has run again, unless a `--vouch` missed the witnesses.

Until they hear of a start, the witnesses also report in the stopped node's place, with its last position. So a
bare majority recovers from a crash during that node's maintenance.

### Changing the membership

A node's id is never used again, even if its name is. New nodes first copy every ended job, as learners. A joint
membership then needs a majority of both the old and the new nodes. The old ones exit once a majority of the new has
archived all that came before. The first partition orders these stages, and each waits until every partition has committed the last,
and until a majority of the new nodes reach each other and have saved it. If that fails for 20 s before the joint stage, the change is called off.

### Backfilling

A peer that is behind the trimmed log gets a checkpoint of the live jobs, and the archive in pages. If
half the voters, and at least two, have archived the ended jobs and are in reach, it takes the
checkpoint first and is ready. Otherwise it copies the archive first, so replacing disks one after
another never uses up the copies. A node that is up and that a majority needs also counts the archives of absent nodes, by their
last word. A node that loses only its archive keeps its log, and backfills.

Until its archive is whole, such a node votes, archives new jobs and answers. It asks a peer for the
ended jobs that it lacks, and answers 503 if none replies. It leads only if no whole node is fit.

If no node in reach has some of the ended jobs, a node that lacks them waits for one that does, or for `keelhaul recover`.
A single node comes up with its gap. It then accepts jobs without a key, and answers 503 to whatever might concern a missing job.

### Adding partitions

The nodes first try the new ports among themselves. The first partition then commits the larger number, with the ids of the members' disks. Only those disks may begin the new logs; any other counts as having lost them.
A node that has run since before that entry has forgotten nothing in them, so a bare majority of such nodes is enough.
Once the new logs have leaders, every partition commits a **generation**, and from then on refuses new jobs that name an earlier one. A job's id names its generation, and so its partition.

A key's job may be in any partition that the key has had. So a submit first asks those for a job or a last deletion. Any replica that has committed the generation may answer,
since no job can appear there later. Each number is a multiple of the last, so no key returns to a partition.

### Who leads

None of this bears on safety. With several partitions, each has a home node. A leader hands over when it is stopping or being
removed, when its disk is full, failing or far slower than the majority's, or when it is apart from a peer that others reach.
It also does when it is starved of CPU (late for seconds, on under half a core) or its file leaves a model without servers,
unless most of its peers are no better off. A peer that was starved in the last three minutes counts as no better off.
A virtual machine also hands over if its host has lately stolen 15% of its CPU time over 9 s, and three times as much as from most of its peers.
A node that has handed over for want of CPU gets the lead back only once its remembered shortage has halved, which takes well over a minute.

Followers replace a leader that **lags**: for 3 s, each of its round trips takes over 0.5 s, and three times as long as a majority's.
It is allowed 2.2 s while it is busy on the CPU. A majority must see this, so nothing moves
for one slow link, or when all have the same delay. Each must also send the others a second's worth of the leader's traffic within 0.4 s, so nothing moves for a load that would
fill their links too. Such a leader is passed over for a minute, and for up to 16 minutes if it lags again each time that it leads.
If all the others are being passed over, one of them still replaces a leader whose round trips exceed 2.2 s, after 6 s or, with relapses, up to 96 s.

### Slow or dead

Followers give up on a leader after 0.5 s of silence, or at once if its connection closes. A leader that no majority echoes
for 1.2 s, plus their round trip, steps down. Load alone should do neither, so a peer whose heartbeats have been late is allowed up to five times
as long, and a leader waits as long as the slowest peer that its majority needs. A process does not count its own stalls against its peers, until it has read nothing from one for 2.5 s. The bytes of a long message count as life while they arrive.
An echo that is over 5 s old counts as silence, so a node behind a lagging link is replaced as leader and is not ready.

In a cluster of five nodes or more, a follower that has seen no trouble for 2 s goes **quiet**. Two quiet followers exchange a heartbeat only every 0.9 s, and take their leader's word that the other is alive.
The leader also tells them how far each disk has got. A follower wakes if its leader has been silent for 0.25 s, if the leader has not heard some node for that long, or if the two disagree about who is in reach.
Every peer then sends to it ten times a second again, so a fail-over is no slower. A broken link between two quiet followers takes up to 3 s to show.

A fail-over takes up to two fsyncs in a row, or three if the survivors' logs differ. A request takes up to two more.

### Links on standby

Every process that runs jobs is connected to every copy of each partition, so that a new leader can reach it at once. With five nodes or more, it puts a link that it has not used for 10 s on **standby**.
Such a link carries only TCP's keep-alives, and any message wakes it. These links never stand by: the one to the dealer, those to the leaders while the process has jobs, and those from a machine's first worker to the first partition.
If a link in use falls silent, or a leader stops hearing a node, the links to that node wake, and close unless they are answered within 1.5 s. They are dialled again when the leader hears it, or every 10 s.
A runner's process sends its reads of a partition to one follower for as long as that one is quick, so that the other links can rest.

A copy with 32 such links or more gives their messages only a part of each turn of its loop, so that its peers' heartbeats do not wait behind them.

### The commit cycle

A leader sends its new entries, and syncs them, once in each **cycle**. An entry that comes after a lull goes at once. A cycle costs every node a write and a heartbeat, however few entries it has, so its length follows the cluster:

| | length |
| --- | --- |
| Under light load | 3 ms with up to three nodes, 6 ms with up to six, and otherwise 12.5 ms |
| Under more load | Up to 50 ms, in doublings: 2.5 µs for each entry that the nodes together apply in a second. Twelve nodes reach 50 ms at about 1,700 entries a second, and three at 6,700. |
| When the leader or its executors are short of CPU | Up to 37.5 ms |

Busy executors send their outputs once in each cycle too, just ahead of it.
