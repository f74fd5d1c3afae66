# What a step costs when CPU is the limit

## The problem

With its cores full, a cluster completed fewer jobs than 0.3.0 did
([one admission controller](one-admission-controller.md)), and no profile had shown a hot spot. One cause
was found and fixed. **The rest is not fixed: at the limit, steps a second are still about 0.6 of 0.3.0's on
twelve nodes and 0.73 on one.** The aims were 1.3 times and no worse.

All figures are from `measure_steady`, with one worker a node. They count the steps that the servers finished.

## Outputs in batches

Profiles of the two versions had the same shape, so we turned each function's share into µs a step. In a
flood on three nodes, code that had barely changed cost twice as much: decoding events took 48 µs against 25.
That suggested cold caches, though we did not count misses. 0.3.0 gave its router outputs in batches, before each
commit cycle. Since the split into leaders and executors they had gone one at a time.

An executor has no commit cycle, so the wait had to follow something else. One node, 100 servers at
`speed=2`, on a host with nearly twice as many busy processes as cores. The runs of a column were simultaneous.

| An output waits | CPU ms a step, `load=0.5` | at `load=0.6`, on a busier host |
| --- | --- | --- |
| not at all | 1.76 | 3.22 |
| until the loop's next turn | 1.64 | |
| as long as timers are late, up to 30 ms | 1.44 | 1.93 |
| twice that | | 1.65 |
| 0.3.0 | 1.32 | 1.53 |

We chose 50 ms times the square of lateness over its aim, up to 50 ms, so that a calm process adds almost nothing
to a step. A batch ends at 32 outputs, which bounds a turn of the loop. That is `56a88f7`.

Then three nodes on three pinned cores, with 150 servers and `load=10`, measured from 20 to 35 s. The three
versions ran at once, and changed cores for each round.

| | CPU ms a step | steps a second | jobs completed |
| --- | --- | --- | --- |
| one at a time | 2.83, 2.76, 2.20 | 1,022, 1,049, 1,321 | 6,645, 7,123, 8,453 |
| **in batches** | 2.29, 2.32, 1.98 | 1,262, 1,257, 1,419 | 8,279, 7,878, 9,089 |
| 0.3.0 | 1.93, 1.98, 2.25 | 1,447, 1,473, 1,303 | 10,445, 9,970, 9,189 |

## Where it did not help

On 32 cores that ran nothing else, with servers at `speed=10` and more jobs than any version could take,
measured from 12 to 20 s. The versions ran in turn. One node was offered 429 jobs a second, and twelve 2,000.

| | one node: ms a step | steps a second | twelve: ms a step | steps a second |
| --- | --- | --- | --- | --- |
| one at a time | 1.62, 1.66, 1.61 | 624, 613, 627 | 1.87, 1.91, 1.97 | 6,141, 6,026, 5,379 |
| in batches | 1.74, 1.61, 1.59 | 584, 630, 637 | 1.89, 2.04, 1.96 | 5,878, 5,360, 5,760 |
| 0.3.0 | 1.43, 1.13, 1.15 | 653, 872, 868 | 1.54, 1.30, 1.27 | 7,760, 9,423, 9,645 |

The host took CPU away during 0.3.0's first run. Our guess for the lack of a gain is that a loop which is never
idle, and has its core to itself, already meets its outputs in bunches.

## What is left

py-spy on one node in that setting gave 1,410 µs a step against 1,060. Refusing the excess offers costs the same each
second, so whatever lowers the steps raises that part too.

| µs a step | now | 0.3.0 |
| --- | --- | --- |
| The API's handlers, with admission and reads | 149 | 92 |
| Compressing an ended job again, and its facts (`Ledger.new_entry`) | 55 | none |
| Sweeping streams, half of it in the loop that lets go of ended ones | 60 | 21 |
| The garbage collector | 76 | 57 |
| The router | 190 | 172 |

These rows explain about half of the difference, and the rest is spread thinly.

**The next thing to try is `Ledger.new_entry`**, because all of it falls on the leader. On three nodes at 1,734 steps
a second it was 9% of the leader's samples, two thirds of that for compression. At twelve nodes' rate that would be
30% of a core; we did not profile there. A late leader could skip the compression, as it does for large jobs, but those
jobs would take about half as much disk again. Or the executor could do it. Neither was built.

## Wrong guesses

- Side requests and second drafts. At the limit there were 1.0 to 1.02 requests a step.
- The check for loops, JSON Schema and agent steps. None was among a profile's costly functions.
- Reference cycles. Ten seconds of a flood on one node left no cyclic garbage. The collector's 5 to 8% goes in
  scanning live requests, as it did in 0.3.0.
- Too few executors. Twelve nodes used 10.6 to 11.5 cores, against 12.0 to 12.3, which is a small part of the gap.
