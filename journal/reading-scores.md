# Reading scores without labels

## The problem

A score is on its model's own scale. The first version took scores at face value. At full scale it
rated the large model below the small one, and gave it 0.4% of the steps. Choosing between two outputs, and
deciding whether to pay for a third, needs each one's chance of being right. Labels are rare or absent.

## Options

| Option | Verdict |
| --- | --- |
| Scores at face value | The first version. Fooled by any bias. |
| Ranks, with error rates assumed from the configured order | 18.0% missed over ten worlds. Robust, but 18.8% against 14.9% when the order is wrong. |
| Fit two bell curves to each model's scores | 19.0%. Exact when scores really are two bells. |
| **That fit, with a floor on how far apart they are** | 17.7%. Chosen. |
| Send the same step to two models to compare them | Not built. Second attempts give such pairs, and only their correlation is learned from them. |

The fit is a grid of error rates and separations, under two shapes of scale (clipped and
logistic), matched at 14 quantiles. The models share the shape and a prior from their order. A
histogram counts for at most 500 scores, since no real scale has exactly either shape. A score is then
read by its rank, so ties, constant scores and odd scales need no special case.

Where scores are two bells the result is well calibrated. In `pair`, outputs of the weak model judged
4%, 28% and 81% likely to be right were right 2%, 21% and 78% of the time.

## The wrong guess

We took a histogram with one smooth hump to mean that scores say little. But a grader that marks
quality on a continuum gives just that shape, and says a great deal. In `latent` the fit all but
switched off second attempts: 30.8% missed, 26.5% with a floor of 1.6 and 22.5% with 2.1. Trusting vague
scores too much cost under a point (`ladder`). The floor is 2.

## Scales of other shapes

Release 0.1.0 had been tried only on scores that were nearly two bells. Seven more shapes showed that the
fit could be far worse than no fit. With flat scores (`unif`) or squared ones (`warp`), the best
candidate fits badly, and yet far better than the rest, so it was believed: a model that was wrong 4% of the time
was judged wrong 72% of the time. Where wrong outputs vary more (`wide`), half of them were overlooked.

Miss rate in percent, [measured as for the second design](routing.md#the-second-design), on its drafts:

| Reading | unif | wide | warp | beta | pair |
| --- | --- | --- | --- | --- | --- |
| As released | 47.8 | 23.6 | 25.3 | 18.7 | 7.8 |
| The order alone | 24.3 | 17.3 | 20.3 | | |
| Told each score's true meaning | 23.1 | 18.1 | 17.2 | | |
| Less trust in a histogram that no candidate fits, up to 2,000 scores | 24.3 | 22.1 | 20.4 | 27.8 | 8.1 |
| That, with candidates whose wrong outputs vary more | 24.1 | 18.0 | 21.5 | 21.5 | 9.2 |
| **That, up to 500 scores** | 23.7 | 18.0 | 20.2 | 19.2 | 8.8 |

The price is up to a point where scores really are two equal bells. The order alone does as well here,
but cannot correct a wrong order. The grid had to be finer, 39 by 16, or its own coarseness passed for
misfit and clear scales were distrusted. A fit takes 4 ms. A cubic in place of the straight scale was
also tried: without the distrust it was worse than before, and with it no better in log-loss.

Second drafts now count toward a scale, allowing for the harder steps that they are given. In most
worlds the strongest model does little else: in `quillmark` it had 31 first drafts of 19,000.

A model whose mean score was 0.3 below a weaker one's used to be marked down. In `orchard` the best
model sits at 0.33, by bias alone. The line is now 0.45.

## What is still wrong

A floor of 1.5 on the separation gains up to a point where scores are vague (`foundry`, `ladder`,
`fixed`) and loses 4.8 in `latent`. Both have one smooth hump, and nothing was found to tell them apart.
Error rates in the replays are underestimated by a third or more.

If a score reflects only the step's difficulty and not how the output turned out (`chance`), its skew
is mistaken for two bells. The router then leans on second attempts when it should have chosen the
strong model first: 33.4%, against 30.0% with the shape ignored.

After 3,000 scores a scale is nearly frozen. Otherwise a model that gets worse would just be re-read on
a lower scale.

At light load only the favourite model is sampled, and its failures were blamed on the jobs. With the
order reversed (90% against 40% right) the router had not switched after 960 jobs. It now explores more
when even the favourite does badly, and switches after 800 to 1,500 of its scores.
