# Scores no longer say how good a model is

## The problem

Labels nearly always undid half of what scores had taught about the models, and [true margins](labels-by-tenant.md#the-ceiling) had left 0.87 of the misses.
In 15 fresh tuning worlds the strongest model was given a margin of 2.08 where the truth was 1.82, and the weakest 0.63 where it was 0.82.

Changes below are in percent. **Real** figures are from the router itself, over 4,000 jobs from a cold start, with one seed a world. The rest are from the [stand-in](back-to-0.3.0.md#instruments).

## The ceiling is lower than we thought

| told | worlds | misses | time |
| --- | --- | --- | --- |
| Margins by model, kind and length, how attempts correlate, and the strength of scores (real) | 15 | −3.9 ± 1.6 | −0.9 |
| The same | 60 | −6.4 ± 1.5 | −0.3 |
| The same, after 20,000 jobs | 40 | −5.6 ± 1.9 | −0.3 |
| Each model's margin alone | 60 | −1.6 ± 1.0 | −1.2 |

So the 13% did not come back in other worlds, and the models' margins are a small part of what did.

## Two causes

**Ranks taught a level that they cannot show.** A model's ranks on its own scale are uniform, however good it is. What they seem to say is the misfit of our assumptions.
The strongest model gets the steps that look hard, and those looks proved only about half right: true chances rose by 0.6 for each 1 of predicted. So it beat expectations, and was marked up.

**A skewed scale passed for an error rate.** The fit of histograms takes a score to be linear or logistic in its evidence. Square the same scores, and their long upper tail looks like a
few right outputs among many wrong ones. Gaps between models were guarded against this, but their common level was not. Few tuning worlds have such scales, so we bent their scores, keeping the order.

## What was kept

Ranks now teach two weights that steer nothing, in place of the overall one and the model's. Those soon settle, so a later change goes to the weights that do steer.
A histogram moves a model only as far as its modes are plain, and a model that is named as degraded is marked down, as it already was without scores.
That replaced the anchor for weak scores, the scales' allowance for kinds and words, and each job's estimated favour with its grader.

| lever, alone | worlds | misses | time |
| --- | --- | --- | --- |
| Ranks teach no level | 120 | −0.7 ± 0.4 | −1.6 |
| No level from a histogram without plain modes | 100 | −1.8 ± 0.7 | +2.6 |
| No favour by job, after both | 120 | −0.3 ± 0.2 | +0.3 |
| A histogram counts for 1,000 scores, not 500, so that a wrong order is still corrected in time | 120 | +0.2 ± 0.2 | 0.0 |
| For the same reason, a credit of 0.002 for a misplaced model, not 0.0003 (odd scales) | 100 | 0.0 ± 0.3 | −0.4 |

| all, against the router before (real) | worlds | misses | time |
| --- | --- | --- | --- |
| Tuning worlds as they are | 39 | +0.2 ± 1.0 | +0.1 |
| Their scales bent | 15 | −5.9 ± 3.4, nearly all from four worlds | +0.6 |
| The second model becomes worse halfway | 10 | +3.8 ± 2.2 | +0.7 |

The strongest model's margin is now put at 1.86, so the bias is gone, but that alone saves no misses. CPU time was the same within 1% in three worlds, run side by side, and 1% more with labels.

The gain is safety on scales that we did not foresee. The cost is a slower answer to a model that falls but is not named. In the stand-in, which names none, a fall after 20,000 jobs cost
10.3 ± 1.5 more misses than before, and 3.2 ± 1.8 once the two weights were made to settle. With no fall, such long runs showed no gain: +1.2 ± 1.8 in 30 worlds.

## What failed

| tried | misses | time |
| --- | --- | --- |
| Ranks only, with no fit at all | −6.8 ± 1.7 on odd scales, but +10.3 ± 2.8 on sharp scores | +0.9; +6.1 |
| More shapes of scale in the fit, in place of unequal spreads | 1.4 more on odd scales | −2.6 |
| Doubting a histogram's separation too | 1.7 fewer on odd scales, 1.2 to 2.8 more on sharp scores | +0.9 to +2.3 |
| Ranks may lower a level, but not raise it | +0.6 ± 0.2, and up to +28 where a grader is sure and often wrong | −0.7 |
| A prior nearer the truth: 0.75 for the weakest model, not 0.5 | +1.9 ± 0.3 | −4.9 |
| Narrower priors for kinds; for words; learning only from first attempts | Each within 0.2 ± 0.2 | |
| Learning how difficulty follows length | 0.0 ± 0.3 | −0.3 |
| Reading every score as if the grader had blind spots | +0.6 ± 0.4 | +1.7 |

Of the mechanisms that were taken out in turn, the two slopes for lengths earn 1.4 and 1.6 ± 0.4, the learned likeness of attempts 0.6 ± 0.2, and never passing over a surprise 0.6 ± 0.2.
Each model's topics save no misses but 1.4 of time. The learned spreads of jobs gain nothing here, and stay for jobs that repeat one task or suit one model.

Our wrong guess was that the truth would also save time. An overrated model's outputs are seldom tried again, so the bias had been saving time.

[A patch](how-good-a-model-is.patch) has the scripts and the stand-in.

## Sharing between partitions

Partitions share what labels teach, but not lengths or scores. With 8 routers on 200 servers, over 8,000 jobs from a cold start in 12 worlds, sharing nothing changed misses by −1.2 ± 1.4 and time by −2.1 ± 0.6 against sharing everything (real).
So it stays unshared.
