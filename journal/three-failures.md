# The three failures that appear only at scale

Herding, leaked reservations and underpredicted tails are the reasons for owning servers, deriving
reservations and reserving means. We built the obvious design to see whether they really happen:
replicas share every server through counters, take the strongest model that is under its budget of
predicted tokens, and there the server with the fewest. Each weakness is switched on alone, beside a
control without it. All runs are the default world on the virtual clock, one seed, router `0ef290c`:

    uv run python benchmarks/routing/failures.py journal/plots

The gap between a failure and its control is that failure's cost. The further gap to keelhaul comes
from its routing (second attempts, prices, deadlines), not from avoiding the failure.

## Herding

Twelve replicas, 600 servers, 70% load.

| Design | Miss | Mean s | p99 s | Most requests past one server's slots |
| --- | --- | --- | --- | --- |
| Shared views, 200 ms old | 91.0% | 76 | 235 | 300 |
| The same with two random choices | 25.1% | 25 | 224 | 16 |
| Control: views 2 ms old | 25.3% | 24 | 218 | 10 |
| keelhaul, 12 cells | 12.5% | 28 | 156 | 0 |

![Herding](plots/herding.png)

It is real, and ruinous. But **two random choices cure it** as far as misses go, which we had not
expected at 200 ms. What ownership adds is that no server passes its slots, so steps wait where they
can still be reordered or sent elsewhere.

## Leaked reservations

One replica, 50 servers, ten minutes in which 2% of requests crash.

| Design | Miss | Refused |
| --- | --- | --- |
| Counted, and a crash does not subtract | 69.1% | 58.6% |
| Control: counted without a leak | 26.0% | 0 |
| keelhaul | 13.6% | 0 |

![Leaks](plots/leaks.png)

Nothing shows for 100 s. Then the pool starves, and by the end over 95% of jobs miss while servers idle.

## Underpredicted tails

45% load; at 20 s, lengths double.

| Design | Miss | Mean s | p99 s | Peak steps for each large slot |
| --- | --- | --- | --- | --- |
| Medians | 52.6% | 74 | 488 | 1.9 |
| Control: means | 32.6% | 43 | 374 | 0.9 |
| keelhaul | 20.2% | 41 | 222 | 1.3 |

![Tails](plots/tails.png)

The median is about half the mean, so a budget of medians admits twice the slots even in calm running.
That queue costs little until lengths double, and then it makes 43% of jobs late.

## A wrong first try

Our first naive design predicted from each job's earlier steps and kept the same budget. Long steps
are over-represented among those in flight, so it looked full at 70% load and refused a quarter of all
jobs with no failure switched on. The controls exposed that as a straw man. It now predicts one length
for each kind of step, which is what its budget assumes.
