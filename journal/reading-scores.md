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

The fit is a grid of 240 pairs of error rate and separation, under two shapes of scale (clipped and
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

## What is still wrong

If a score reflects only the step's difficulty and not how the output turned out (`chance`), its skew
is mistaken for two bells. The router then leans on second attempts when it should have chosen the
strong model first: 33.4%, against 30.0% with the shape ignored.

After 3,000 scores a scale is nearly frozen. Otherwise a model that gets worse would just be re-read on
a lower scale.

At light load only the favourite model is sampled, and its failures were blamed on the jobs. With the
order reversed (90% against 40% right) the router had not switched after 960 jobs. It now explores more
when even the favourite does badly, and switches after about 1,000.
