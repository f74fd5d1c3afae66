# More partitions while running

## The problem

A partition's one leader bounds the cluster. Up to 0.5.0, adding partitions stopped every node and rewrote each folder, at about a minute for each million jobs and twice the space.
Six bug files concern that split alone. The least that a growth can cost is an election for each new log and one entry in each old one, whatever is stored.

## The design

No job moves. The first partition commits the larger number, each node founds empty logs, and then every partition commits a **generation**. From that entry on, it accepts no job of an earlier one.

| question | chosen | other options |
| --- | --- | --- |
| Where a generation lives | In the membership, like the protocol's version | A record of its own needs a second driver, and a rule against overlapping a change of nodes. |
| What an id names | Its generation | Its partition. But then a submit needs a further field for the fence, and the leader must keep it until the proposal. |
| Where the fence is checked | On arrival, and again at the proposal | On arrival only. An executor may be judging the job while the fence is appended, and the model finds that. |
| Who answers for a key's past | Any replica past the fence, newest home first | The old leader, under its lock for the key. That needs no second check, but leaves one process with every keyed submit for good. |
| A deletion in an earlier home | The caller renames it 0 for the new leader | A field in the submit. The leader now knows nothing of earlier homes. |
| A submit of a newer generation | Accepted at once, since its earlier homes have answered | Refusing it until the partition's own fence adds a pause and no safety. |
| Lists, the feed and reports | Each part names its generation, and is refused after its read index if there is a later one | Asking the first partition beforehand costs a round trip for every list. |
| Who founds a log | The disks whose ids are in the entry, before they save it. A restored disk draws a new id. | Any node that sees the founding still under way. By reading, two emptied disks of five could then forget a vote. |
| A new log's first entry | A checkpoint with the membership | An empty log would begin with the cluster's founders, who may be gone. |

`spec/generations.pml` holds for a key that moves twice, or once at either step, and fails without each of five rules. The `partitions` schedules run the real submit path over up to six logs, each with
faults of its own: 192 passed, with 13,663 jobs. They catch six planted bugs. At first they caught only three, as few requests met the fence and every process was nearly current.
They still miss a keyless try in doubt that is forgotten, which has a unit test.

## Slots

We first gave each partition its new share of the slots at the fence. Going from 1 to 12, every unfinished job is then left with a twelfth of the pool, while the rest stands idle.
Now each new partition lends slots to its parent, in proportion to the parent's earlier jobs that are still unfinished (`runtime/slot_loans.py`).

Three nodes and 20 simulated servers ran at three times their speed, on three shared cores. They were offered 50 jobs a second for 45 s, and grew from 1 partition to 12 after 25 s. The runs alternated.

| | seed 2 | seed 3 | seed 4 |
| --- | --- | --- | --- |
| Misses without loans | 16.8% | 17.4% | 18.5% |
| Misses with loans | 13.1% | 14.1% | 14.0% |
| Jobs refused without loans | 13 | 31 | 39 |
| Jobs refused with loans | 0 | 0 | 0 |
| Job time p99 without loans | 65 s | 69 s | 71 s |
| Job time p99 with loans | 48 s | 48 s | 51 s |

No job failed or was lost. In each run 3 to 7 were unfinished 70 s after the last offer, and count as misses. The command took under 3 s, and the slowest acknowledgement 0.37 s.
In one pair at normal speed, a cluster that grew missed 12.8% and one that did not 11.4%. We did not measure how much of that is the lasting cost of twelve queues on so small a pool.

Background jobs and waiting open jobs get no loan, since they could hold it for hours. A step that runs in a slot as it moves [is waited for](bugs/B113-overfilled-after-repartition.md).

## What failed

- A bare majority could not begin the new logs ([C87](bugs/C87-growth-waits-for-a-dead-node.md)). Every test of ours had brought its killed nodes back.
- The first run under load hung a recovering node: the retry loop asked its own replica again without yielding. The simulator's first schedule hung in the same place.
- `recover` left behind the logs of a growth that its folder had begun but not saved, and they made later backups and growths fail. It now removes them.
- New partitions began with no learning, and now start from their parent's file.

## Limits

A keyed submit looks back for ever, at one local look-up for each earlier home. `recover` from folders of different ages can undo a deletion in a key's old partition and keep its later job in the new one.
Both can then be read, and the key leads to the earlier.
