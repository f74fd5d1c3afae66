# What a step costs when CPU is the limit

## The problem

With its cores full, a cluster completed fewer jobs than 0.3.0 did
([one admission controller](one-admission-controller.md)), and no profile had shown a hot spot. The sections up to
"Wrong guesses" are the first search, which left steps a second at 0.6 of 0.3.0's on twelve nodes and 0.73 on one.
[The second](#the-second-search) found more. The aims were 1.3 times and no worse.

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

## The second search

**The leader's repacking** was 16% of its samples at 2,000 steps a second. Now the executor sends the repacked job and its
facts with the last output, and the leader adds the two times from its clock (`7f11c62`). Jobs that failed, were open or had a
recorded retry are still repacked by the leader, since only it knows their whole history. A kept job takes 2,632 bytes against
0.3.0's 5,404. With [cheaper followers](commit-beat.md), twelve nodes rose to 0.80 of 0.3.0's steps, and the leader had a tenth of its core
to spare. One node stayed at 0.71, so the leader had never been the whole cause.

**Steps were started in runs that were too short.** Every part of a lone node was about a third slower than in 0.3.0, also
parts that had not changed. Profiles showed no more than that, and varying the sizes of the batches did.
A turn of the loop that was over its 4 ms gave only an eighth of its length to starting steps. One node with one worker, 120 servers at `speed=10`,
and 171 jobs a second offered. The rows of a column ran at the same time, on a busy host.

| budget of a turn; least share; most outputs in a batch | CPU ms a step | steps a second | acknowledgement p50, p99 in the first round |
| --- | --- | --- | --- |
| 0.3.0 | 0.82, 0.92 | 917, 750 | 92, 231 |
| 4 ms; 1/8; 32 | 1.10, 1.23 | 682, 565 | 101, 308 |
| 4 ms; 1/2; 32 | 0.98, 1.11 | 784, 661 | 161, 489 |
| 15 ms; 1/2; 32 | 0.93, 1.06 | 848, 694 | 156, 354 |
| **15 ms; 1/2; 128** | 0.92, 0.99 | 855, 739 | 134, 335 |
| 25 ms; 1/2; 128 | 0.88, 1.02 | 894, 715 | 127, 339 |

The price here was a third more on the median acknowledgement, and on a quiet host it was far more. 0.3.0 had the same 4 ms and the same eighth, and we
do not know why they cost it less.

**Orders went out one by one**, so a node's own executor judged each new job between two HTTP requests. Sending a turn's orders together
took a step from 0.96 and 0.94 ms to 0.91 and 0.86, beside 0.82 and 0.88 for 0.3.0.

## Result

`6067c82` in turn with 0.3.0, three times, on 32 cores that ran nothing else, measured from 16 to 24 s. Twelve nodes are `keelhaul bench cluster flood`,
pinned to 12 cores. The lone node had one worker and the same servers, and was offered 250 jobs a second.

| | now | 0.3.0 | ratio of medians | target |
| --- | --- | --- | --- | --- |
| Twelve nodes: steps a second | 7,264, 7,344, 8,277 | 7,976, 10,657, 9,326 | 0.79 | 1.3 |
| Their acknowledgement p99, ms | 741, 814, 700 | 519, 498, 516 | 1.44 | |
| One node: steps a second | 1,224, 1,121, 1,363 | 1,155, 1,290, 1,221 | 1.00 | 1 |
| Its acknowledgement p50; p99, ms | 292, 158, 184; 501, 250, 293 | 60, 46, 55; 216, 143, 115 | 3.3; 2.1 | |

**One node carries what 0.3.0 did, but acknowledges three times as slowly when it is full. Twelve still carry a fifth less.** The longer runs of
starts did nothing for twelve nodes that these runs can show, and we do not know why. The leader runs no jobs, which explains at most
a twelfth, and the nodes' disk threads took 0.09 cores each against 0.05 in an earlier run. The next thing to try is to vary the batch sizes on twelve full nodes, as we did on one.
