# Recovering under a new id, in place of restoring by a vouch

## The problem

In 0.5.0 the way back from a lost majority was to restore a majority of the nodes and start each with `--vouch`. The cluster kept its id, so
every machine that was left out still looked like a member. Epochs, forks, guides and notes of abandoned jobs then had to guess, while
the nodes ran, which history the operator wanted. Four known issues were cases in which no guess can be right (L20, W102, W103, C80).

## The design

`keelhaul recover` does offline what the election after a vouch did online, and gives the result a new id, as etcd's restore does.
The check of ids that every link already makes then keeps the old machines out, and the id seals cursors, so old ones get 400.

| question | chosen | other options |
| --- | --- | --- |
| One folder or several | Each shard's newest log among all folders, and rows from all archives, logs and files that were set aside | One folder was the first patch. It gives up jobs that a vouch for a majority saved. |
| In place or in a draft | In place. Copying committed rows harms no member, so that comes before the point of no return. | A draft needs the folder's size again, and a rebuilt archive no longer counts deleted jobs in reports. |
| Swapping the log | One checkpoint is appended to the folder's own log. After an interruption it is itself the newest log, so every step can be repeated. | Renaming folders needs a rule at each start for half-swapped partitions. |
| Membership | Founded afresh, with this node alone | The patch raised the version by 8 so that no log's membership counted. A checkpoint replaces those, so nothing needs outranking. |
| Whether old nodes answer | A connection to each voter's saved peer address | A greeting would tell a member from a node that waits on an empty disk, but needs the secret, which no folder holds. |
| Read errors beside a gap | Refused without `--force` | Giving up at once would lose what a vouch kept waiting for. |

A vouch now waives only the one reporter that a bare odd majority lacks. It is refused on an empty, damaged or restored log, and counts for nothing
if a peer has seen the disk further on. A lone node's vouch beside a damaged *archive* stays, since its log is intact, and so its history and cursors hold.

## What replaced epochs

We first meant to delete them outright, as a false vouch is outside the fault model. But a copy made with `cp` looks intact, and a lone node on an old
snapshot needs no vouch at all. A returning node could then mix two histories, and a cursor could skip jobs. So each shard keeps a **lineage**: the index at which each past term ended, as
in Kafka's leader epochs. Terms have 20 random bits, so a disk that was put back repeats none. A commit position or cursor that is outside the lineage is
of another history. That is one rule, it decides nothing, and it also covers old disks that nobody vouched for, which epochs did not.

`spec/lineage.pml` holds in 3,633,281 states with six entries and two rollbacks. Counted terms let two histories mix, and passing an unknown term lets a cursor skip.

**What failed.** The model's meeting of two nodes is atomic, and the code's was not. Only the node with the later term can tell, so the other read one
heartbeat first, and its crash vector sent a vouched bare majority back to recovery in 5 of 12 scripted runs. A node now reads no heartbeat of a later
committed term until its sender has heard one of its own. Using the echo of stamps for that would deadlock: an old disk is not echoed until it has read a heartbeat.

**What the lineage does not cover.** A greeting carries a membership but no commit position. Copies of two disks that were vouched for elsewhere, and then changed their nodes,
gave that change to the live third node in a run on real nodes. So a node that follows a leader takes no membership from a caller that has yet to answer at its own address.
A cursor from a term that an old disk never had starts again from the beginning, where an epoch could name the place. Those jobs come twice, and none is skipped.

**A rule that we did not copy.** 0.5.0 dropped a log's whole tail if an archive had a later term. But an archive takes its term from the peer whose page it stored, so such
a tail may hold acknowledged jobs. Now only its deletions, and its records of keys that have ended since, are dropped.

## Folders of 0.5.0

The last fork of the identity file becomes `ClusterLayout.epoch`, which peers compare beside the id. Deriving a new id from it would have broken every file's `cluster.id`.
Forks in checkpoints become spans of the lineage, so old cursors move back as they did.

- A node that was absent through a harmless vouch, and has not run since, used to rejoin unaided. It must now be emptied. The identity file does not say how far its log is committed.
- A cluster that is upgraded with jobs missing waits for a node that has them, or for `recover`.
- Jobs that were abandoned move the epoch on too ([W116](bugs/W116-abandoned-jobs-return.md)).

## Measured

Twelve clusters of three nodes and two partitions ran 0.5.0 under load with deletions, and were killed. Two folders of each were kept, at random as backups, intact,
with a flipped bit in each log, or without archives. One copy of the pair was vouched for under 0.5.0, and another recovered. Of 4,555 acknowledged jobs, both served the same 4,012.

With 200,000 ended jobs of 1.5 KB on three shared cores, `recover` took 2.4 s alone and 2.3 s beside an equal folder, as long as a backup. Copying all of them from another folder took 7.3 s.
One run each. It stayed under 140 MB, and ended whole after three kills. After the change, 3,300 simulated schedules passed, 750 of them recoveries.

Replacing the epochs took about 640 lines out of the source, and `recover` with the dating of backups put as many in. We had expected to save more, but the salvage of a lone node's archive is still needed.

## Cost

Going on after a lost majority takes a `reconfigure` and a restart of runners and feed readers. A vouched majority no longer comes up with a gap that only an absent node can fill: it waits.
