# Who owns jobs and servers

## The problem

Twelve schedulers that share 600 servers on views 200 ms old all pick the same idle one. Counters of
reserved tokens leak when a scheduler dies. Both come from state that is shared but not exact. The
routing journal reproduces them. So each server slot has one holder, and each job one owner. What was
open was how to tie the two together, and what to do when a pool does not divide evenly.

## Servers follow shards

| option | why or why not |
| --- | --- |
| A membership view of its own deals servers to live workers | A second failure detector, which can disagree with the elections. After 5 of 12 nodes die, 12 shards sit on 7 nodes as 2, 2, 2, 2, 2, 1, 1, while the servers would be dealt evenly: the nodes with two shards would have 17% more jobs a server than the pool, and the rest 42% fewer. |
| **Slots belong to a shard, and its owner holds them** | No new agreement. Jobs and capacity move together, so they stay in proportion whoever dies. |

The first was rejected on that arithmetic, and not built.

## No forwarding of steps

The plan was that a cell with no free server of a model forwards the step to one that has. That needs
a remote attempt with its own reservation, cancellation and failure handling, and a view of who has
room, which is the stale view again. Three simpler rules cover the cases that it was for:

1. **Slots, not servers, are dealt.** Two large servers of 32 slots can serve four cells.
2. **A small pool gets fewer cells.** With one slot of each model, one node owns every shard and there
   is literally one queue. The other nodes still replicate and answer clients.
3. **Dead servers are made up for.** The deal is a pure function of the config and the set of dead
   servers, and moves slots only to a cell that is 10% short.

The cost: a cell cannot borrow for a few seconds' burst. Jobs are spread by a keyed hash, so bursts
reach all cells alike; `benchmarks/routing-benchmark.md` measures 12 cells against one.

### A wrong guess: that a small pool means a small load

The number of cells first came from the config alone. A black-box test with 86 servers, two of them
large with 2 slots each, put all 12 shards on one node. That is right for servers that take seconds,
but fast ones would have capped the cluster at one core. Now owners report their steps a second, and
the count doubles at each 400 a cell. On 12 servers at 20 times real speed, it went from 2 cells to 4
within 6 s of the load starting, with no job refused or failed. It falls only after ten quiet minutes,
because a move restarts the running steps.

## Lanes

Python needs a process for each core. We considered many shards dealt among however many workers each
node has. Then a worker's shards would have followers in several processes of each peer, and the one
frame a peer and one fsync a cycle would multiply. With lanes, worker *w* talks only to the other
workers *w*, and a node with 8 workers is 8 independent clusters behind one port. The price is that
the number is fixed when the cluster forms and is the same on every node.

Each lane pays for its own cycles whatever its load, so more lanes are not free. The default was one
worker for each 50 servers a node. On twelve machines with five killed, that left each survivor's one
process saturated, and acknowledgements took 300 ms. It is now sized for a bare majority, up to the
cores and to 8.

## Hand-over restarts running steps

A leaving owner could finish its streams and pass the outputs on. The new owner would have to wait for
them or run them twice, and both would hold the same slots meanwhile. A hand-over instead closes the
requests, which wastes on average half a step for each job of that shard. A crash costs the same, so
there is one path and it is exercised often. What a move costs is measured in [fail-over](fail-over.md).

## Reads come from the local replica

Sending each read to the owner would make it hold every waiting client, and move each answer over the
network twice. Every node applies every record anyway, so a long poll waits on its own node and costs
the owner nothing. The owner is asked only for a commit index. An ended job needs not even that.

A job id is the hash of its idempotency key plus a nonce, so one index serves both look-ups. The nonce
was first drawn once for each request. Both the fault simulator and the promise checker then found a
deleted job coming back under its old id, made again by a retry whose first reply had been lost. It is
now drawn for each try.

## An emptied node copies everything before it counts

The plan was to be ready with the live jobs and fetch ended ones in the background. Then replacing
machines one after another, each as soon as the last said ready, could discard the last copy of an old
job; and an owner with holes in its archive could neither say 404 nor recognise a repeated key. So the
archive comes first. A node that was away copies only what it missed. An empty one takes as long as
the archive takes to copy, which for a day of today's load is hours.
