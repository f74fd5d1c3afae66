# Changing the membership, and restarting into a bare majority

## The problem

Terms, shards and every per-node list were numbered from 0 to N - 1, so a cluster could never change
its size. And with one of three nodes gone, restarting a second stopped the cluster until someone
passed `--vouch`, because a node cannot tell its disk from an old copy of it.

Both were hard for one reason. Raft may assume that a disk is what it was. Here any minority may come
back empty or old, so each rule had to be checked again with recovery in the picture. The Spin model
came first, and every rule below has a switch in `spec/cases.py` that removes it.

## Membership: what was tried

| option | outcome |
| --- | --- |
| One server at a time, as in Raft's thesis | Loses a committed entry from 4 nodes to 5, with one old disk. |
| Joint consensus, each node recovering by the membership on its own disk | Loses one too. An old disk names the old voters, who no longer have the newest entries. |
| Joint consensus, recovering by the membership in the log that it copies | What we expected to hold. **The model broke it**, with two crashes in {a, b} to {b, c}. |
| That, with the two rules below | Holds in every search that finished. Chosen. |

The counterexample was about incarnations. The crash vector only works if a later start has the higher
number, and that is ensured by the reporters of any two starts overlapping. For a voter, two halves of
the *other* nodes always do. A learner of an even cluster could ask {a} and then, once wiped, {b}. It
came back under a lower number, the leader kept the ack of its first life, and committed on a copy that
no longer existed. So **a node that is not a voter needs a whole majority**.

The same argument fails across a change, since the new voters may never have heard of a start under the
old ones. We considered making each node register its number with the new voters before its acks count.
That adds a state to every node and a round to every change. Instead **the membership's version is the
top of the incarnation**, so a start under later voters wins by construction. The price is one more
round of reports for a node that learns of a newer membership while it recovers.

That second counterexample needs an entry after the change. The first searches had room only for the
two stages, and "held" with the rule removed. A switch that fails to break the model found the hole in
the model.

### Many logs, one change

Each partition, and each shard of an old folder, is its own log, so each needs its own joint stage.
We kept them in lockstep: one shard orders a stage, and the next waits until all have committed it. Then
no two logs are more than one stage apart, which the incarnation rule relies on. There are four stages
and not two, because a removed node may not exit while another partition still needs its vote, nor
before its ended jobs are elsewhere.

Ids are handed to new nodes only once committed, since an id in an entry that is later overwritten could
be given to two machines. Old terms need no migration: a new term is a counter above 12 bits of id, so
it is higher than any old one, and after the upgrade nobody leads an old term.

A sole voter has nobody to ask. The simulator put back a disk from when its node was alone, after the
cluster had grown, and it forked. No protocol can tell if no peer is in reach, so it is a stated limit;
a sole voter that knows of learners now waits a second for them.

## The planned restart

| option | outcome |
| --- | --- |
| A mark of a clean stop on the node's own disk | A copy has the mark too. Counterexample with two starts. |
| Any witness may attest | Two starts each use a different one. Counterexample with three. |
| Witnesses attest every start | The copy is attested after the node has run again. |
| All named witnesses attest the first start only, under an unchanged membership | Holds. Chosen. |

We expected that keeping the record on the witness's disk would fail. In this model it held (21 million
states, three crashes): a witness on an old disk must recover, and hears of the newer start as it does.
It can fail only where two old disks overlap, which is outside the limits. Memory costs nothing more, so
the record stays there, and that switch was dropped.

The stopping node names only peers that echo a fresh heartbeat. Otherwise a node that lost power a moment
earlier would be named, and the restart would wait for it.

Random storms missed all three planted bugs in the witnesses, in 2,500 schedules each. An ending that
copies a disk at a stop and shows it to the least informed peers catches them within 700.

## What was searched

Every switch gives its counterexample. These searches of the extended model hold, beside those of
elections and recovery on two to five nodes:

| case | bounds | states |
| --- | --- | --- |
| planned stop, 3 nodes | 3 crashes of two nodes | 24,477,245 |
| planned stop during {a, b, c} to {a, c, d} | 2 crashes of the stopping node | 7,943,419 |
| {a, b} to {b, c} | 2 crashes | 7,675,035 |
| 1 to 3, 3 to 1, 2 to 3 | 2 terms, 1 crash | 7.2 to 7.7 million each |
| 1 to 4 | 2 crashes of one new node | 10,881,911 |
| one of three replaced | 1 crash | 3,375,140 |
| two of three replaced; 4 to 5 | 1 crash of one node, no entry after the change | 0.7 million each |

Wider bounds on the second and last rows were stopped unfinished at 20 to 30 GB, with no violation so far.
So was four nodes with three crashes of any node, since a start may now pick any unused number. It holds
when two followers may crash, and when the leader and one follower may (6,540,896 states).
One run in which the leader and two followers may crash also held, in 93,314,512 states and 10 minutes.
The simulator covers more: 19,300 schedules passed, 7,500 of them with changes, in which 8,237 changes were
completed among 22,000 lost or old disks in all.
