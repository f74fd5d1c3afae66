# A search of the real router without scores

## The problem

Without scores the lead over 0.5.0 was 1.7 points in simulated worlds and 2.9 on text, against a target of 3. Earlier searches ran in [the stand-in](back-to-0.3.0.md#instruments), which has no agreement.
So the constants of agreement had not been tried since steps began to [queue for strong models](slack-and-whole-jobs.md). **Nothing was gained, and nothing was changed.**

All figures are from the real router, in fresh tuning worlds with one seed each. Misses are in points, and time is in percent.

## Where it stands

It was 2.0 ± 0.3 points ahead of 0.5.0 in 40 worlds of text, and 1.4 ± 0.3 in 16 simulated ones. The strongest model was 95 to 100% busy in all but two of the 56.

A plain rule was over a point ahead in two worlds of text. In one, `slack-40` led by 1.2 with a longer queue. In the other a fixed split led by 7.8. Its models are listed in the wrong order,
and its outputs are prose, so nothing can show that. In two worlds with a poor middle model and answers to compare, the router used that model far more than 0.5.0 did, and missed 1.7 and 0.6 points more.
By reading, that is because only answers made side by side teach a model's margin, and a model with a standing queue has no spare slot for one. Audits that wait for a slot were not tried.

## Each lever alone

| lever | worlds | misses | time |
| --- | --- | --- | --- |
| No added cost of time where answers are compared | 40 of text | +0.04 ± 0.14 | +11 |
| Three and a half times the allowance for audits | 40 of text | +0.06 ± 0.08 | +1 |
| The markup follows a job's length as it now looks, not the most that it ever seemed | 40 of text | +0.19 ± 0.12 | +3 |
| | 16 simulated | −0.04 ± 0.07 | +1 |
| Twice the worth of a weak draft that shows a step's length, for half as many requests again | 16 simulated | −0.12 ± 0.19 | +12 |

## 22 constants at once

Each of 160 worlds of text ran twice, with every constant high or low at random and then the opposite. A figure is high less low, with an error of 0.24. The other thirteen were each within one error of nothing.

| constant | low, high | misses | time |
| --- | --- | --- | --- |
| A prior that a long output is wrong, in log-odds | 0, 0.5 | +0.85 | +9 |
| Fear of later steps, as a factor | 0.5, 1.5 | +0.63 | −14 |
| `BLIND_DOUBT` | 0.15, 0.65 | +0.44 | −1 |
| Added to the gap between the weakest and the strongest | −0.35, 0.35 | −0.44 | +10 |
| `TELLING_EVIDENCE` | 0.4, 0.85 | +0.39 | +9 |
| `LEAST_PRICE` | 0.001, 0.006 | +0.36 | −11 |
| `TRUSTED_WAIT` | 0.03, 0.12 | +0.35 | 0 |
| The worth of one more answer, as a factor | 0.7, 1.4 | −0.32 | +3 |
| `STANDING_QUEUE` | 1, 2 | −0.32 | +15 |

The first is already at its better end. We then took a fear of 0.7, a doubt of 0.3, a gap wider by 0.15 and answers worth 1.2 times as much. In 60 further worlds that gave **−0.10 ± 0.09** points, in 2% more time.

Our wrong guess was that moving all at once would be cheap, with an error of about 0.07. Moves so large interact, and the error was over three times that.

[A patch](last-search-without-scores.patch) has the constants that were added for the trials. The held-out worlds were not run.
