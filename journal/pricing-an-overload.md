# One price for an overload

## The problem

[The first rule for an overload that lasts](lasting-overload.md) missed its aims for misses (0.85 of 0.3.0's), mean job
time (0.45) and the longest tenth (no worse), and lost up to 2.3 points in the 50 s surge. It was also a list of
thresholds: an age from the first refusal, an exemption at ten times that age, and two floors on prices.

## What any rule could reach

`benchmarks/routing/fluid_bound.py` admits as much work as the router did, with no queue and no start-up. Ratios of
misses to 0.3.0's, for all jobs and for the longest tenth, from a first version of that script:

| Admission by | quillmark | atrium | cellar | dockyard | ladder |
| --- | --- | --- | --- | --- | --- |
| true length, which nobody knows | 0.56, 1.17 | 0.67, 1.19 | 0.74, 1.10 | 0.65, 1.20 | 0.58, 1.17 |
| predicted length | 0.82, 1.10 | 0.73, 1.17 | 0.96, 1.01 | 0.80, 1.16 | 0.82, 1.11 |
| the same, but a fifth of longer jobs get in | 0.97, 1.08 | 0.88, 1.11 | 1.06, 0.96 | 0.96, 1.10 | 0.98, 1.08 |
| the best rule if the longest tenth counts 13 times | 0.82, 1.10 | 0.83, 1.06 | 1.01, 0.98 | 0.81, 1.15 | 0.82, 1.11 |

- **The aim for the longest tenth cannot be met together with the aim for misses.** In `quillmark` it stays at 1.10 even if
  those jobs count 51 times. Half of the ones that are admitted end late, since their deadlines were set for a short job.
- **0.3.0 borrows.** It admits 41 to 47% of the work offered in the ten minutes, where the pool can do about a third, and runs
  the rest afterwards. Its longest tenth lives on that loan. A short queue gives the loan up.
- So 0.85 is within a few hundredths of what predicted lengths allow, and in `cellar` it is out of reach.

## The design

`routing/queueing/shedding.py` has it, and [the formulas](routing-formulas.md#admission) its equations. One limit on a job's
tokens admits jobs and sets the floor of prices. One chance, that the overload outlasts a job's wait, says how much of
the job is charged, how soon it takes its turn, and how fast the queue may grow or must shrink.

## The options

The family of rules was first searched in a queue model with one pooled speed, which was not kept. It found one frontier
whatever the form of the rule: acting sooner helps the ten minutes and hurts the surge, and draining faster helps the
mean and hurts an overload of 150 s. Then on the router, at a thirtieth of the pool with one seed, as means over worlds:

| The chance is even at | Drain | Worlds | Ten minutes: misses, mean | Points added in the surge: mean, worst | At 150 s |
| --- | --- | --- | --- | --- | --- |
| the rule before | 0.25 | 6 | 0.91, 0.58 | 1.1, 2.3 | 4.1 |
| 8 s + 0.25 deadlines | 0.25 | 4 | 0.85, 0.44 | 6.3, 10.1 | 3.9 |
| 8 s + 0.4 deadlines, with a higher cap on the limit | 0.3 | 4 | 0.89, 0.59 | 1.0, 2.1 | 3.7 |
| 30 s + 0.1 deadlines | 0.4 | 4 | 0.87, 0.47 | 2.4, 4.3 | 6.2 |
| 0.55 deadlines | 0.4 | 6 | 0.89, 0.43 | 1.4, 5.1 | 6.6 |
| **18 s + 0.4 deadlines** | **22 s / deadline** | 6 | 0.89, 0.51 | −0.2, 1.9 | 4.6 |

The choice of models improved between the rows too, by about a point in the surge. The second row meets both aims for ten minutes, and
breaks the one for the surge. For its first 50 s an overload is a surge, so no rule can have both. Misses in the more
usual case came first.

These changed nothing beyond noise: a price on a second attempt of 1.0 in place of 0.6, any floor from 0.03 to 0.2 in a
surge, and much earlier turns for short jobs. Counting only work that is due within 25 or 60 s was 0.7 to 2 points worse over ten minutes.

Three faults showed in traces:

- **Steering by seconds of queue.** The pool's measured speed is noisy, and on a queue of 100 s that noise exceeded the
  excess. In `dockyard` the overload never aged: 1.04 of 0.3.0's misses. All is now reckoned in tokens.
- **A backlog that proves longer than predicted,** as after a cold start, took the whole pool for 100 s. New jobs now keep 45% of it.
- **Routers that join.** See below.

## Result

`compare.py surge lasting --size full` over the six worlds, against 0.3.0:

| | quillmark | atrium | cellar | bazaar | dockyard | ladder | aim |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Misses | 0.88 | 0.78 | 1.03 | 1.00 | 0.87 | 0.86 | 0.85 |
| Mean | 0.61 | 0.62 | 0.38 | 0.34 | 0.57 | 0.58 | 0.45 |
| Admitted on time, % | 96 | 99 | 98 | 99 | 98 | 97 | 96 |
| Longest tenth missed, % | 95 | 96 | 90 | 92 | 95 | 94 | |
| The same in 0.3.0 | 86 | 84 | 90 | 84 | 82 | 86 | |
| Points added in the surge | −2.5 | −0.2 | 0.2 | −1.2 | −0.2 | −4.3 | 1.5 |

**The aims for misses, the mean and the longest tenth are still missed,** and an overload of 150 s is no better than before. In a
tenfold flood of 200 s, `harbor` has 12% fewer hits than under 0.3.0 when warm, and 28% fewer from a cold start. `quillmark` has 2% more
and 20% fewer. Much of that is the loan again, which in `harbor` is over 100 s of work.

Once the queue has drained, the longest wait for a step in `quillmark` is 39 s. Jobs that came in the first minutes with deadlines of
several minutes still wait up to 197 s for one.

## On a real cluster

`benchmarks/routing/real_overload.py quillmark --scale 0.067`: 3 nodes and 40 servers, with 0.3.0 running at the same time
on a machine that had twice as many busy processes as cores. The first run missed **61.1% against 57.5%**.

Our first guess was that the doors, which pass fewer offers when timers run late, left the routers nothing to choose from.
They refused few. The second was that lengths were being learned wrongly from short jobs alone, but the
predictions ranked jobs as well as ever. The cause was that an overload brings in more executors. A new router knew of no
overload, and the leader kept moving its jobs to the others, so its queue never grew. It admitted long jobs throughout, and the
others refused short ones to run them. Routers now share the overload's age. The virtual clock has no leader, and could not show this.

With that, one run of each, from a cold start and a calm minute. Means are of all completed jobs, and jobs that had not ended
when the run stopped count as late: 0 and 818 in the ten minutes, 242 and 153 in the surge.

| Now / 0.3.0 | Missed | Admitted on time | Mean |
| --- | --- | --- | --- |
| All ten minutes | 52.9% / 57.7% | 96.1% / 92.8% | 21 s / 59 s |
| The second and third minute, while the queue drains | 72.1% / 53.8% | 97.5% / 93.5% | 20 s / 64 s |
| From the fourth minute | 50.1% / 61.3% | 96.8% / 92.3% | 16 s / 56 s |
| A 50 s surge and the 50 s after it | 26.7% / 33.1% | 89.6% / 94.1% | 45 s / 37 s |

No job was lost. The drain is harsher than on the virtual clock, and the cause was not isolated. A router that has just been given slots
predicted jobs a third shorter than the one before it, which may be part of it.
