# The main job and its target

## The problem

"Finish fast and come out right" is two goals, and each is easy alone. In the default world, sending
every step to the small models gets 72% of jobs right, and sending every step to the large ones gets
95% right but can carry only 2,400 of the 30,000 jobs a minute. Routers cannot be ranked until the two
are one number.

## The numbers we considered

| Number | How a router wins it without being any good |
| --- | --- |
| Mean or p99 job time | Use only the small models. |
| Share right, of completed jobs | Refuse whatever looks hard. |
| Mean `quality_score` | Prefer the model that flatters itself. The first version did this by accident, and left the large models 7% used. |
| Job time for each token, as Chimera reports | Prefer wordy models. |
| A weighted sum of time and quality | Choose the weight. |
| **Miss rate** | Give up on the longest jobs. |

## The choice

The main job is a chain of 3 to 8 steps with a deadline. It is a **miss** unless it comes back right
and on time. Refused and failed jobs are misses, and arrivals do not wait for answers, so shedding work
gains nothing. The client's deadline sets the exchange rate between speed and quality, so we need not.

Its one loophole is real. Every job counts the same, and the longest twentieth of jobs are ten times
the median, so dropping one buys several others. Even the all-knowing router of the benchmark, at 95%
load in the default world, missed 3% of the shorter half of jobs and 41% of the longest tenth. So every
table splits misses by job size, and one target says that the longest tenth may do no worse than under
the best rival.

## The target

Half the misses of the best tuned rival, on worlds that the router was not tuned on. Some misses are
nobody's fault, because no model can do the step or no model is fast enough. So the target is held
against a router that knows the truth: half where that router manages half, and half the way to it
everywhere. Job times come second, and are compared only at equal shares right and completed.

[The fair test](fair-test.md) says how this is measured, and
[the benchmark's page](../benchmarks/routing-benchmark.md) how far we got.
