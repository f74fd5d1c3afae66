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
