# Overload that lasts

[One price for an overload](pricing-an-overload.md) has replaced the rule below.

## The problem

[Queueing up to each deadline](overload.md) was chosen on a surge of 50 s, after which a calm works the
backlog off. With no calm, every admitted job waits out its deadline for nothing. At three times
capacity for good, prototypes found 0.3.0 missing 62% with a mean of 95 s. Admitting the least predicted
work into a short queue missed 52% with a mean of 31 s. But that rule lost 10 points in the surge unless
it waited 45 s, and missed 96% of long jobs against 90%. Shortest-first queueing did not help them, nor
did weighting by the chance of success.

## The design

`routing/planning/shedding.py` has the rule, and [the docs](../docs/routing.md) its equation.

- **An overload is dated from its refusals,** not from offers over capacity or from a queue. Capacity is
  only estimated. Clients that wait for their answers, and 30,000 jobs due in eight hours, both keep a
  long queue for good. Neither causes a refusal, so neither is ever shed.
- **The queue sets a limit on predicted tokens.** Nothing needs to know how large the overload is.
- **The limit also sets the floor of prices,** since a second attempt now costs part of a refused job.
- **The backlog is drained gradually,** and admitted jobs run nearly in order of arrival.
- **Long jobs get a twentieth of the pool, and each tenant a quarter of a fair part,** whatever the length.

## The options

Three times capacity for ten minutes, one seed, misses in percent. Differences under 0.5 are noise.
The last row is in the code. Rows with no commit were not kept.

| | quillmark | atrium | cellar |
| --- | --- | --- | --- |
| 0.3.0 | 57.9 | 76.5 | 54.9 |
| A limit inversely proportional to the queue, from 60 s. Tenants within their part are exempt. | 56.2 | 69.4 | 60.8 |
| The same with no floor on prices from the limit | 57.9 | 70.9 | 60.7 |
| The same, inversely proportional to the queue's square | 57.5 | 71.6 | 61.3 |
| The same with no share for long jobs, or for tenants over their part | 54.5 | 66.5 | 58.0 |
| An aim that falls gradually, from 35 s, with smaller assured shares (`fa0bf0f`) | 52.9 | 60.9 | 56.8 |
| **The same, drained more slowly** | 52.5 | 61.8 | 56.0 |

Three things were wrong with the first design, and traces showed each.

- Exempting every tenant within its max-min part is cheap beside one flood. When all tenants tripled,
  three with 9% of the jobs took 31% of the pool, and the rest lost short jobs for their long ones. A
  tenant is now wholly exempt only beside a single flood, and its assured share falls as others join in.
- Cutting the queue at once refused even the shortest jobs: 88% missed for 90 s in `cellar`.
- Long jobs with loose deadlines still waited until they were due, 177 s on average, and kept the
  queue, and so the limit, tight. Taking turns by arrival brought that to about 50 s.

These were within 0.4 points on the mean of six worlds, and none was kept: favouring jobs that look
easy, a limit 2.5 times less sensitive to the queue, half the queue, strict order of arrival, and a
steadier mean job. Cutting the long jobs' share from 0.1 to 0.03, and the tenants' from 0.3 to 0.2, gained 1.4 points.

The wait before acting trades a surge against an overload. Points added to 0.3.0's misses in the 50 s
surge were 0.1 with no shedding, 0.3 to 0.8 at 30 s, 1.8 at 22 s, and 2.5 to 10 at 10 s. In the lasting
overload, 22 s gained only 0.4 points over 30 s.

### Between a surge and ten minutes

The two cases of the benchmark hid a third. Draining gives back the backlog's worth of work, and an
overload that ends soon afterwards never earns that back. Three times capacity for 150 s, in points
added to 0.3.0's misses over six worlds:

| | Mean | Worst | Mean job time over ten minutes |
| --- | --- | --- | --- |
| 40% of the pool drains | 8.1 | 11.9 | 0.55 |
| 25% | 6.0 | 9.3 | 0.61 |
| 12% | 4.4 | 9.3 | 0.68 |
| **25%, with two faults mended** | 3.4 | 5.7 | 0.64 |

A worst case that ignored the rate gave the faults away. The aim followed every dip in the queue. And
work with loose deadlines entered the count late, which then refused nearly everything. Misses come
first, so the slower drain was chosen. **Overloads of a few minutes still miss more than in 0.3.0.**

In `flood.py`, ten times capacity for 200 s, hits a second are 93 and 94 in `quillmark` (cold, and after
a calm minute) against 103 and 91, and 61 and 65 in `harbor` against 83 and 86. A third to a half of `harbor`'s
loss remains with shedding turned off (71 and 79), and that part was not explained.

## Result

Against 0.3.0, with times on the jobs that both complete.

| | quillmark | atrium | cellar | bazaar | dockyard | ladder | aim |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Misses | 0.91 | 0.81 | **1.02** | **1.01** | 0.92 | 0.88 | 0.85 |
| Mean | 0.63 | 0.76 | 0.45 | 0.48 | 0.68 | 0.66 | 0.45 |
| Admitted on time, % | 96.8 | 98.9 | 98.2 | 98.6 | 98.2 | 96.8 | 96 |
| Longest tenth missed, % | 93 | 95 | 89 | 93 | 93 | 93 | |
| The same in 0.3.0 | 86 | 84 | 90 | 84 | 82 | 86 | |
| Points added in the 50 s surge | 0.2 | 0.4 | 0.0 | 1.4 | 1.0 | −1.4 | 1.5 |

**The aims for misses, the mean and the longest tenth were missed.**

- A backlog is work borrowed from after the overload. In `cellar` it is about 70 s, so over ten minutes
  0.3.0 has a tenth more capacity to spend, and `bazaar` takes longer still to refuse anything. Shedding
  gains no hits in those two. It pays the loan back for half the job time, and gains more the longer an overload lasts.
- The longest tenth conflicts with misses. In `atrium` the longest eighth is 43% of the work offered, and
  the pool can do only 25%. Misses come first, so long jobs keep only a small share.
- Where deadlines are tight, as in `atrium`, 0.3.0's queue was short already.

On real processes (`benchmarks/routing/real_overload.py`: `quillmark`, 3 nodes, 40 servers, one calm minute
first, one run each on a busy machine, with the faster drain, from 30 s):

| 0.3.0 / now | Missed | Admitted on time | Mean of all completed |
| --- | --- | --- | --- |
| All ten minutes | 57.9% / 55.2% | 93.0% / 96.5% | 58 s / 28 s |
| From the fourth minute | 62.0% / 55.6% | 92.5% / 97.0% | 55 s / 21 s |

No job was lost. That is 2.7 points above the virtual clock, which starts with far more learned. The cause was not isolated.
