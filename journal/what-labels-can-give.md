# What labels can give

## The problem

The aim was 0.85 of the misses after 30,000 labels. A study of 0.5.0 had found that labels gained nothing.

## Options

Each was tried in the [stand-in](back-to-0.3.0.md#instruments), in 36 worlds, on the 13,000 jobs after 30,000 labelled ones. Changes are in percent, against no labels.

The new learner was a Kalman filter with a full covariance over 24 weights: harm and repair by kind, and corrections to a step's margin by model,
kind, length and predicted ease, and to the strength of scores. Only the planner saw its corrections, so beliefs that tenants share could not be touched.

| learner | misses | time |
| --- | --- | --- |
| Which steps matter, alone | +0.1 ± 0.5 | −2.0 |
| All weights, shared by all tenants | 0.0 ± 1.3 | −12.1 |
| All weights, for each tenant | −0.5 ± 1.1 | −11.2 |
| That, with stakes scaled so that the tenant's predicted risk is as it was without labels, and a diagonal covariance | −2.3 ± 1.0 | −7.2 |
| For each tenant, with stakes doubled | −3.1 ± 1.1 | −2.7 |
| No labels, but told which steps matter | −0.5 ± 0.8 | −2.8 |
| **No labels, but told that, how attempts correlate, and each job's true difficulty** | −5.7 ± 1.0 | −4.1 |

The router's own learner, with 12,000 labels in five tuning worlds, gave −2.9 ± 1.5 in misses and −5 in time.
On five held-out worlds, at full scale with 30,000 labels, it gave nothing: 1.02 ± 0.05 of the misses with none, from 0.91 to 1.20, in 0.99 of the time.
So honest labels can also do harm, and why is not known. Nothing was changed after that run.

## The decision

(This was [later overturned](labels-by-tenant.md).) The learner stays as it is. No new one beat it, and the truth itself is worth only 6% to this planner in these worlds, so 15% cannot come from better estimates.
Sharing labels between tenants gains nothing at this number of labels, so each tenant's still teach only its own weights.

Our wrong guess was that stakes were the prize. The strong models are full either way, and the longest step, which the prior favours, is usually the one that
matters. Calibrated beliefs mostly show that a step needs less effort than the gloomy prior gives it, and that saves time rather than misses.
Doubling a labelled tenant's stakes turns that time into misses, but it would let anyone outbid others by sending labels.

## False labels

A tenant's labels can still reach others through prices, if they make its steps bid more for a strong model. Real, in five worlds, with the second-largest tenant lying:

| its labels | the other tenants' misses |
| --- | --- |
| Right more often the more of its steps the strongest model did | 1.02 ± 0.04, from 0.91 to 1.11 |
| The opposite of the truth | 0.92 ± 0.02 |

No harm shows, but one of a few percent would not. Such a tenant could have the same by setting `min_model`.

## Not tried

A check's verdict as a label, sharing between partitions, and a planner that knows that a right check makes the next revision matter more. The last
is outside the model of harm and repair, and is the likeliest way past the 6%.
