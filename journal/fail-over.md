# Quick fail-over, and no elections under load

## The problem

Two targets pulled opposite ways. With 5 of 12 nodes paused, cut off or powered off, clients waited
1.67, 1.56 and 1.84 s, against a target of 1.5, which asks for shorter timers. Yet saturated or
starved workers lost their shards with no fault at all, 55 times in ten minutes at ten times the
load, which asks for longer ones. A rolling restart also refused 18 jobs of 35,000. The log said that
a shard had moved, but not why, so naming the cause came first.

## Where the time went

The nodes' logs showed elections ending 0.8 to 1.1 s after a pause, on a timer of 0.75 s. So the
first guess was to shorten the timer. That made it worse:

| on 12 machines, 30,000 jobs a minute | killed | paused | cut off | power loss |
| --- | --- | --- | --- | --- |
| `aaa61eb` | 0.96 s | 1.67 s | 1.56 s | 1.84 s |
| Silence of 0.5 s, with a sampling profiler in each worker | 1.45 s | 1.85 s | 1.78 s | 1.59 s |
| And 10 jobs restarted in a turn, not 50; no profiler | 0.78 s | 0.97, 0.93, 1.08 s | | |
| The same, in a longer run | | 0.90 s | 1.24 s | 1.46 s |
| `37e7e43`, on slower hosts | 2.36 s | 1.74 s | 2.12 s | 2.03 s |

The second row's elections came in two waves, at 0.57 s and at 1.0 to 1.15 s. A winner spent the next
0.4 s restarting its 550 inherited jobs, in turns of 100 to 290 ms. With five of twelve gone, every
vote and commit needs every survivor, so each round trip of a later election waited out such turns.
With ten jobs in a turn, all ten elections end within 0.57 to 0.71 s. The figures hold the clients'
own lag, which reached 0.3 to 0.6 s in these seconds: 0.32 s of the 1.46.

**The last row misses the target.** Its shards had owners again within 0.5 s of the kill and about 1 s
of the other faults, but the survivors were saturated. A worker took 70 to 84% of a core in calm
running, against 50 to 65% before, and the clients lagged by up to 0.9 s. The hosts stole up to a fifth
of some machines' time, a node took 3 s to restart and not 1.7, and the same loop ran in 8 ms on one
machine and 16 on another. The code had changed too, and no run separates the two. So the target holds
only while a worker has room for a second cell.

In the longer run, the minute after the pause missed 14.3% against 13.4% in the minute that ended 15 s
before it. On the slower hosts it was 16.4% against 15.8%, and after the kill 20.3% against 16.9% in
the rolling restart before it, which includes a partition and 464 refusals.

A successor that fell silent as it stood used to be waited for until its connections closed or its
patience ran out. It now counts as gone once no voter reaches it.

## Slow or dead

| option | outcome |
| --- | --- |
| A longer fixed silence | Misses the fail-over target, and starved turns last seconds, so no value would do. |
| Heartbeats from a thread or a signal handler | Not built. A thread cannot share a TLS connection with the loop, and either would vouch for a loop that is stuck for good. |
| Patience from the longest recent gap | Not built. One pause on any of ten workers would slow the next fail-over as much as steady starvation does. |
| **Patience that each late answer adds to, and that fades** | Kept. In 140 s of calm or five-down running at full load no peer earned any: the longest turn of 26,712 samples was 0.14 s. |
| **A heartbeat from the path of every request** | Kept. The earlier one went out only if a frame was already wanted, and never during a flood of HTTP requests. |
| **Connections count silence in their own rounds** | Kept. A turn of 2.5 s used to close every connection, which peers take as certain death. |
| A starved node hands over, and stays away | Not built. On a shared machine some node is always the worst off, so shards would chase the others. |

We also guessed that uvloop held writes back until the end of a turn, which would have made any
heartbeat inside one useless. It does not.

`benchmarks/saturation/moves.py` reproduces the moves. Twelve nodes starved alike on two cores gave
none, even on the old code, since their timers all stood still together. It takes a slow node beside
quicker ones. These are take-overs in 40 s, beside busy loops that change cores every 10 s. The last
column also has the new shedding of load:

| `--nodes`, `--cores`, `--rate`, `--hogs` | `ee47b29` | fading patience alone | `5465362` |
| --- | --- | --- | --- |
| 3, A,B,B, 300, 16 | 8, 12 | 4 | 0 |
| 5, A,B,B, 600, 8 | 14, 22 | 5 | 2 |
| 12, A,B,B,B, 80, 30 | 11, 9 | 2 | 6, 6, 6 |

In the last row the kernel gave three nodes no CPU at all for the first 2 s after the loops started,
with no slow turn before it. Nothing tells that from a pause. They lost their shards once, got them
back once they were calm, and kept them through the later rounds.

The `soak` scenario with 12 one-worker nodes on 3 cores, which refused two thirds of its load, then ran
for 13 minutes on `1475121` with no move and no 503 or 504, and passed all 25 checks.

Unequal patience brought a bug of its own, which a seeded schedule found. One node missed a cut-off
peer 1.6 s before another did, took itself for half connected and handed over. It now waits out the
longest silence that any node may allow.

An owner that can send but not hear is still replaced only after it steps down, at 1.2 s. Followers
could read that from its frames, but it would be a second way to lose a shard under load.

## Returning nodes

When five nodes came back within a second, a shard passed through up to five owners, each restarting
its steps. The first node to return was the least loaded, so every owner sent it a shard at once, and
it passed them on. Now only the busiest owner evens out the load, only while every shard has an owner,
and never toward a node that still lacks its own shard. Each shard moves once.

A scripted test then showed a shard being handed to a paused node: its longer patience let it count
as fit for long enough. Only time up to its last frame counts now.

## Refusals with room in the pool

Logging each refusal with its cell's state showed three causes.

1. **The hand-over.** A worker with two cells mixes their jobs over both cells' servers. When it gives
   one back, its other jobs fill half of those slots for another step. They were left out of the new
   holder's count, so admission saw 586 jobs on 419 slots, not 680. They now count as room, and only
   sending waits for them. Their last holder reports four times a second until it has left them.
2. **Admission** refused jobs with little slack at one second of predicted queueing. A move leaves a
   cell with 700 to 900 jobs on 680 slots for some seconds. See [overload](overload.md).
3. **Strain** took the late turns after a pause for overload. It now expects that rush.

| on 12 machines | jobs refused in a rolling restart | with five nodes down, or returning |
| --- | --- | --- |
| `aaa61eb` | 18 | not counted |
| With the first cause fixed | 0 | 0, in a pause, a partition and a power loss |
| `37e7e43`, with the new admission, on slower hosts | 0 | 911 in four faults |

The 425 refusals that we traced in the last row's pause were all Strain's: on workers with two cells
whose timers ran 25 to 40 ms late, and on survivors that were serving the returning nodes' catch-up.
Its limit was raised afterwards, which this run does not show. A rolling restart of six nodes on three
shared cores was too starved to measure anything: it refused jobs before its first restart.

A planned move still restarts the running steps, which cost about 1.5 points of misses while a node
restarted every 6 s. Letting the old owner finish them remains unbuilt.

## A failing server on loan

Only a server's home cell reported it as failing, and the home could lend out all its slots there. A
test showed the borrower left with no working slot for good. Reporting from every holder is not enough:
a server that is reported is taken back, so the borrower would forget it and be lent it again. The
borrower keeps one slot for trials.

## Tests that changed

Two scripted recovery races must play out before a node gives up on a cut link. They now name the
0.75 s that they were written for, so they run exactly as before. The length of a seeded storm was a
multiple of the silence, and keeps its old value. The bound on a simulated power loss went from 1 s
to 0.7.

"A half-connected node unseats nobody" failed twice once nodes could count while refilling. In one
schedule the code was wrong: a node that fell behind on one shard gave up its others, and now keeps them.
In the other the owner was still refilling from the storm, and rightly handed over. That ending now
first demands that every archive fills, within the same 15 s.

The planted bug "stuck disks count as sound" then went unnoticed in 10,000 schedules, since the rule
for half-connected nodes moved the shard in the end. A new check demands that a node with a stuck disk
gives up its shards, and catches it at seed 51. That check failed 2 of the 115,100 schedules of the long
run, and nothing else did. Both had a backlog limit of 2,000 bytes, so no node was fit to take the shard.
The limit is now lifted just before that check, after all the older ones. The 12,238 schedules with that
ending and that limit were run again, and passed. The pinned timers, the wait for archives,
the new check and this lift were checked independently.
