# The router's cost

## The problem

The router was a fifth or more of a node's Python time. The aims were half of its CPU for a step with
no more misses, and no call longer than about 2 ms. **Neither was reached.** On the virtual clock it
takes about 0.6 times as long, and in a real cluster about 0.83. The [benchmark](routing-of-0.3.0.md#the-routers-own-cost)
has the times.

They vary by a fifth on a shared machine, so changes were steered by counting bytecodes with
`sys.settrace`: in `quillmark` at 85% load, 16,800 in 447 calls for each step before, and 11,600 in
304 after. No function has over 5% of them, and about half are the choice of a model.

## What was built

| Change | Why it is safe, or what it costs |
| --- | --- |
| A step's prospects and plan are worked out once, and the pool's pace once a tick | They hardly move in between. |
| The later steps are planned on the job's last model, not on each model in turn | 13.9% missed against 14.0%. Always the middle model did as well, but means nothing in a pool of specialists. |
| Four free servers are compared, not eight, and fewer second attempts are priced | 13.8% and 13.7% against 14.0% |
| Past 10 outputs a second, a model's speed and quality are learned from a sample | See below. |
| Ended jobs teach their words together, at most 8 each half second | Each takes 80 µs of small numpy calls. With 16, three worlds missed 17.65% against 17.72%. |
| A reservation is the rest that was last predicted, and calm servers are inspected half as often | It is predicted again after about half of it has come. |
| One event routes at most 8 steps from a queue, and a tick the rest | In an overload, one `finished` had routed 200 and taken 11 ms. |
| One score scale is fitted in a tick, from a table and not by `np.interp` | A fit takes 1.3 ms, not 3. |

The longest call had been a surprise: `np.unique` imports `numpy.ma` on first use, which took 45 ms
where Python caches no bytecode. A test now checks that a working router imports nothing.

The figures of 14% are means of `ablate.py` over the eight tuning worlds at 70% and 95% load, whose
noise is about 0.15. Those below are of `keelhaul bench routing --worlds tuning --seeds 2`.

| Miss rate, % | `steady-70` | `worse` | `drift` | `overload` | mean | requests a step |
| --- | --- | --- | --- | --- | --- | --- |
| 0.2.0 | 12.5 | 23.1 | 19.2 | 28.5 | 20.83 | 1.18 |
| Everything learned from a plain sample | 12.4 | 23.7 | 19.2 | 28.5 | 20.95 | 1.19 |
| Quality from a weighted sample, and the cheaper planning | 12.5 | 23.2 | 19.4 | 28.5 | 20.90 | 1.15 |
| **That, with lengths from every output and more second attempts** | 12.4 | 23.1 | 19.2 | 28.0 | 20.67 | 1.17 |

A plain sample follows a model that worsens too slowly. Now each sampled output counts for those that
were passed over, and a surprising score is never passed over. Sampled lengths made `pair` refuse over
two points more jobs in an overload, which we traced to them but did not explain.

The held-out worlds were run once, afterwards, and were a little worse: a mean of 16.9% against 16.7%,
and a median of 0.73 times the best rival against 0.72. Most of that is `atrium`, at +0.6. Nothing was
tuned to win it back, which would have spent the held-out worlds.

## In a real cluster

`keelhaul bench cluster today --scale 0.25 --nodes 3` ran on six cores with each router in turn, three
times, and all else the same. py-spy sampled the workers while they held the interpreter's lock, from
about 45 s after a cold start.

| Router | Its share of the samples, % | The nodes' ms of CPU a step |
| --- | --- | --- |
| 0.2.0 | 32.7, 34.2, 33.7 | 2.22, 2.46, 2.48 |
| this one | 30.9, 29.3, 28.6 | 2.32, 2.14, 2.32 |

We had guessed that the gain would be larger there than on the virtual clock. It is smaller. So soon
after a start the sampling has hardly begun, and the cost of cold caches probably follows the objects
touched, which changed little, and not the bytecodes. Neither cause was measured.

## A wrong order of models

A test failed on the way, and 60 seeds showed an old fault behind it. With the order reversed (90%
against 40% right), the router often had not switched after 160 s.

| Tried | Seeds that failed, of 60 |
| --- | --- |
| 0.2.0 | 6 |
| Loosening a model's weight when its scale is read anew | 6 and 10, at two rates of refitting |
| Exploring until every model has 150 scores | 8 and 9, at two rates |
| Trusting a histogram for 1,000 scores | 0, but [500 was chosen](reading-scores.md) for odd scales |
| A floor of 0.001 under the prior for a model's error rate | 1, but `warp` missed 22.6% against 18.7% |
| **A floor of 0.0003** | 1. Over 21 worlds, 17.9% missed against 18.0%. |

## What failed

None of these was committed. The figures are of `ablate.py`, against 13.6%.

| Tried | Result |
| --- | --- |
| Pricing a second attempt only for the first choice that looks best alone | 14.0 |
| No second attempt foreseen on a weaker model | 13.8 |
| A further request must gain 0.01 | 13.9, with 1.15 requests a step against 1.18 |
| For fewer misses: a lower cost of time, or less exploring | 13.8 and 13.7 |

Not built: one numpy update for many ended jobs, since jobs that share words would each correct the
same error; and compiled code, which would need a compiler to install.
