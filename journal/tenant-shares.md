# Tenants' shares, and counting the mechanisms

## The problem

A tenant could not be given a larger share. And fairness was five rules, each with its own account: offers against a
max-min part (double padding), jobs in flight against the busiest tenant's (an earlier turn, and a shorter predicted
wait), admitted tokens against a quarter of a part (no limit on length), offers against the tenant's own habit (less
weight in routing), and a count for 429. None of them set a share of anything, so there was nowhere to put a weight.

## What exact shares cost

`benchmarks/routing/fluid_bound.py` gives each tenant a part of an equal share, and the rest to the shortest jobs. Misses
in percent, with every tenant tripled for ten minutes, from a first version of that script:

| Assured | quillmark | atrium | cellar | bazaar | dockyard | ladder |
| --- | --- | --- | --- | --- | --- | --- |
| nothing | 45.7 | 54.4 | 54.4 | 51.3 | 49.9 | 47.2 |
| half of an equal share | 46.5 | 54.6 | 54.6 | 51.5 | 50.0 | 47.8 |
| max-min fairness | 52.5 | 58.4 | 58.4 | 54.5 | 54.0 | 53.3 |

Exact shares cost 3 to 7 points, because small tenants then get all their long jobs in. In a surge they also serve
loose deadlines early: handing out a fifth of the turns by share cost 0.6 points against a twentieth.

## The design

A part of each queue's turns goes by self-clocked fair queueing, and the rest by deadline. That part is all of it if any
weight is configured. Otherwise it is `(2 H)⁴`, between 0.1 and 1, where `H` is the Herfindahl index of the tenants' jobs. So
two floods split the pool evenly, one flood spares everyone else, and a general overload is settled on merit. The
tenant's assured slots then give everything else: its predicted wait, its limit on length, and its weight in routing.

| Option | Why not |
| --- | --- |
| Shares at admission only | Batches and clients that wait for their answers are never refused, so weights would do nothing for them. |
| Virtual-clock stamps merged with deadlines | On paper: a tenant that came first was stamped as if it had the pool to itself, and keeps that lead. |
| Charging a turn by its predicted tokens | Built. Weights of 3 and 1 gave 0.84 to 0.88 of the slots, not 0.75. Measured request times gave the right share. |
| `H` from jobs in flight alone | Built. Once a flood's queue had drained it no longer looked dominant, and bystanders in `harbor` missed 5.9 points more than under 0.3.0. Counting its refused jobs made that −0.2. |
| A limit on length from each tenant's own queue | On paper: it makes shares exact whenever the queue is long, at the cost above. |

A batch that is due minutes later than the first step in the queue forfeits its turns. Without that, a tenant's essays
would take half the pool from jobs that are due now.

## The count

| | Before | Now |
| --- | --- | --- |
| Accounts of tenants' jobs | 3: the leader's, the backlog's, and offers with habits | 1 class, `admission/account.py`, kept by the leader and by each router |
| Rules that share slots | 5 | 1, fair queueing |
| Rules that share a fixed limit | 3: a dynamic threshold, a reserve for light tenants, and a limit on each tenant's jobs | 2: the threshold, and weighted shares of the limit for CPU |
| Floors on prices | 2 | 1, from the limit on length |
| Load signals | 1 | 1 |

Work is still refused in three places, each for what only it can see. The router knows the servers' room, and the leader
knows CPU, memory and disks. The process that was called repeats their refusals, and keeps the window
that [prevents a collapse](one-admission-controller.md). The code is no shorter: fair queueing took what the old rules gave up.
