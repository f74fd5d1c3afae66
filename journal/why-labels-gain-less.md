# Why labels gain less than they did

## The problem

In the held-out worlds, 30,000 labels had left 0.895 of the misses. After [two](labels-and-bids.md) [changes](how-good-a-model-is.md) they left 0.995, against an aim of 0.85.
We suspected the limit on a labelled tenant's bids, and the wider priors.

We used fresh tuning worlds, and widened two in three of them. Their models differ by kind of step, their scores' sharpness differs by model and kind, and their scales are bent.
Changes below are 100 times the mean logarithm of a ratio, with one seed a world. Another seed moves one world by about 6, and the mean of 15 by 1.6.

## The cause: the router without labels got better

These ran whole, from a cold start, on 4 routers and 200 servers. Each of 10 worlds measured the 10,000 jobs after 30,000 labelled ones.

| router | missed with no labels | with labels | ratio (geometric mean) |
| --- | --- | --- | --- |
| Before the two changes (`c5d16f38`) | 18.8% | 12.0% | 0.70 ± 0.09 |
| After them | 14.0% | 12.0% | 0.87 ± 0.04 |
| With the change below | 14.0% | 12.0% | 0.85 ± 0.05 |

So the ratio rose here too, and the labelled router lost nothing. Nearly all of the rise is from two worlds, in which the old router without labels missed 2.5 and 2.9 times as many jobs as the new.
Labels had been repairing a fault that is now gone. Only ratios were published for the held-out worlds, so the same cause is likely there but not shown.

Both suspects were cleared. Without the limit on bids there were 1.7 ± 0.8 more misses, since it mostly raises an honest tenant's bids. With narrower priors for margins, and a wider one for the outcome, there were 2.3 ± 1.3 more.

## The ceiling

The suspects and all that follows ran in 15 other worlds. A recorded run's 30,000 labels were replayed into one warm router, which then ran 7,000 jobs.

| against no labels | misses | time |
| --- | --- | --- |
| Told exactly how right and wrong steps make a right job | −0.5 ± 1.5 | −4.8 |
| Told the margins by model, kind, topic and text, how attempts correlate, and each model's separation | −14.6 ± 3.0 | −2.6 |
| Told both | −17.9 ± 3.5 | −8.0 |
| 30,000 labels | −8.2 ± 3.4 | −0.3 |
| 30,000 labels, with the change below | −9.0 ± 2.6 | +2.2 |

The truth itself leaves 0.84 of the misses, and labels get half of that gain. The rest lies in the margins, which a label on a whole job shows only faintly.

## What was kept

In one world, honest labels added 16 to the misses. Most of its scores also show a job's earlier mistakes, so the last score foretells the label. To the learner that looks like a step which mends whatever went before, so it neglected the earlier steps.
Repairs, and the last step's own weights, now explain labels but steer nothing. Each kind's harm still steers.

That world's loss fell to 0. The mean gain is within the noise: −0.8 ± 1.5 in these worlds and −1.4 ± 3.7 in the other 10, for 2.6 and 4.5 more time.
The price is that labels can no longer teach that a revision truly mends mistakes. Labels still cost 7 in one of the 15 worlds, and 10 in one of the other 10.

With the largest tenant's labels false, so as to favour the strongest model, the others' misses changed by −7.6 ± 1.3 against no labels. The worst of the 15 worlds gave 0. That was on 25 servers, after a lead-in of 5,000 jobs.

## What failed

Each is against the router that it was added to.

| tried | misses | time |
| --- | --- | --- |
| No harm or repair from labels steers | +1.5 ± 1.5 | +3.0 |
| Half of each steers | −0.6 ± 1.3 | +1.8 |
| Weights for each model on each kind, separations by model and kind, and a score's offset by both | +2.1 ± 1.2 | −1.6 |
| Weights that steer nothing, for a job's first ranks, words, size and number of steps | +1.3 ± 1.2 | −3.9 |
| Wider priors | +0.9 ± 1.1 | −0.9 |
| A labelled job's worth doubled | 0.0 ± 0.6 | +8.6 |
| A planner that believes all of the earlier steps' risk, and half as much of the later ones' | +1.7 ± 0.6 | −0.9 |
| One filter for all tenants, which would let one harm another | −1.7 ± 1.2 | −0.2 |

Our wrong guess was that worlds with more structure would reward a learner with more weights. No change to the planner helped either.

[A patch](why-labels-gain-less.patch) has the richer learner, the widened worlds, the oracles and the replay. [Another](why-labels-gain-less-job-weights.patch) has the weights for whole jobs.
