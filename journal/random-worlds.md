# Tuning on random worlds, and trusting scores by degrees

## The problem

On held-out worlds the router missed as many jobs as 0.3.0, labels gained nothing, and a useless score cost
up to 2 points. Its constants had been set by hand on six worlds, with a noise of 0.3 points for changes of
about that size. On the first 24 random worlds, against 0.3.0, it ranged from 5.6 points better to 13.7 worse.
Two of the three worst had good scores and made almost no second attempts.

## Two instruments

`benchmarks/routing/random_worlds.py` draws a world from its number: 2 to 5 models, their skills, speeds and
good topics, how attempts correlate, which steps matter, deadlines, and one of thirteen shapes of score, or
none. `survey.py` runs them beside the release. The figures called **real** below come from a rougher form of
it: 18 random and 6 tuning worlds, each at one load from 30 to 95%, measured on 3,800 jobs after 3,500. A ratio
of misses over those has a standard error of about 0.01 between two versions, and one version took 9 core-minutes.

That was too slow to search with. The **stand-in** was a throwaway C++ copy of the beliefs and the planner, with no
queues, deadlines or words, which ran a world in 0.1 s. It is not kept. Its measure was
`log misses + 0.3 log mean time + 0.25 requests a step`, so that no gain is merely a trade, and it is given
below in percent. 0.3 is about the rate at which the value of time trades the first two.

## Where the room was

The plan was one latent-variable model, fitted by likelihood to scores and labels. The stand-in said not to
build it. Once the priors were retuned, telling it the truth gained this, with errors of about 0.8:

| Told | Gain |
| --- | --- |
| which steps matter | 3.7 |
| each model's error rate | 1.6 |
| how well scores separate | 0.6 |
| all correlations between attempts, steps and scores | 2.1, and none of the four by itself |
| all of these | 5.4 |

Only labels can give the first. The scores' histogram already gives most of the second: without it the stand-in
lost 5 to 9. Learning how much noise models share from second attempts lost 2.4. The learner of words explains
about as much difficulty as an exact ridge regression, after 1,000, 3,000 and 10,000 jobs in five worlds.

Retuning the priors by evolution strategies gained 7 in worlds with scores. They had been too gloomy about
weak models, set the models too far apart, and gave up on doubtful jobs too soon. They now lean on the
generator's ranges, which are wide but are still our guess at real pools. Without scores no constant mattered
by more than 0.3.

## Weak scores

Earlier work found that reading a weak score as weak made things worse, and so built a switch. The cause was
elsewhere. A score's information about a model's level falls with the square of its separation, and any bias in it
only in proportion. So the level drifted away. Points of misses against no score, in the stand-in:

| The true AUC | Read as 0.3 | The same, with the level anchored | Read as 1.2 | Read as 2.2 |
| --- | --- | --- | --- | --- |
| 0.5 | +3.4 | +0.6 | +2.5 | +4.0 |
| 0.58 | +1.3 | −1.4 | −0.3 | +1.5 |
| 0.7 | −0.7 | −3.5 | −4.7 | −2.9 |

So an AUC of 0.7 is worth far more than the switch could keep. The separation now follows the traces that
`validity.py` measures, and a histogram's error rate is trusted only as far as the scores are. A useless score then
costs 0.2 points in the mean of 40 worlds. The real router still lost 1.0 and 1.2 in two worlds, because it kept
the weights that its many words had learned from noise. Those now fade once the scores are discredited, and six worlds
lost −0.5 to +0.5. Until then, for about 25,000 scores, a useless score costs 2.3 points in the mean and 7 at worst.

| Wrong guess | What happened |
| --- | --- |
| The trace may include the prior that long jobs are hard | A grader that likes long outputs cancelled it, and good scores were dropped. Only learned weights count now, and the bias is removed. |
| Ranks and predictions may both be centred on short means | Predictions follow the latest ranks, so the trace was biased by −0.015. |
| The first belief may fade over 5,000 scores | Words take longer than that to learn. Cold starts lost 2.4%. |
| A trace of one size means the same on any model | A model that is seldom wrong leaves half as much. |

Two clear bells are believed with no trace at all, since jobs may all be alike. So a good score that is shuffled
among outputs is not found out without labels. A good score with one hump, in a pool whose text says little, is still
read as weaker than it is.

## Prices

Sixteen constants of the real router were set high or low at random in each of 100 worlds, and reversed in a
second run of each. That gives each an effect with an error of 0.8%, for the cost of two surveys. The target
backlog had the largest: one width less saved 8% of the mean time at no cost in misses. But those were short
runs from cold, and they misled.

| Real, against 0.3.0 | Misses | Mean | p99 | Worst, in points |
| --- | --- | --- | --- | --- |
| New priors and trust, old prices | 0.966 | 0.97 | 0.92 | +1.2 |
| Every model keeps 0.7 √slots free | 1.016 | 0.86 | 0.81 | +5.9 |
| The newsvendor's rule: fuller where price is high beside haste | 0.994 | 0.89 | 0.85 | +2.2 |
| **That, with a backlog allowed when the whole pool is full, and time valued by risk** | 0.972 | 0.935 | 0.91 | +2.9 |

Near capacity, the last 5% of slots are all that second attempts have, and keeping them free raised the cheapest model's price a
hundredfold. The last row's worst world was a good score read as weak, and fell to +1.8 with the last fix above.

All four rows lie near one line, on which 3% of time costs 1% of misses. The aims, 0.95 of the misses in 0.92 of
the time, lie about 3% beyond it. Misses come first, so the default is near the end with fewer.

## Labels

Labels now correct each model's error rate, and not only the pool's, which gained 3.5 before the priors were
retuned. After 20,000 labels the stand-in's predicted share of wrong jobs follows the true one with a correlation
of 0.99, against 0.57 without. Yet misses fell by under 1%, and time by 4%: most pools are better than presumed,
so the router spent less. Time is now valued in proportion to the predicted risk, which makes that 3.7% and 1%.
Without scores, labels take 8% off the misses. Learning a separation for each model, or a slope on length, gained
nothing measurable.

The aim of 0.88 is beyond what the stand-in gets from the whole truth.

## What is left

With labels, the real router missed 0.96 times as many jobs as 0.3.0 at the median of six tuning worlds, from 0.89 to
1.05, in 0.91 of the time. With no scores and no labels it missed 1.02 times as many in ten worlds, in 0.97 of the time.
Half of that is the price of the time, and no constant was found to explain the rest. Wider and slower prices, as before, gained
0.4% there, which is within the noise, and gave a tenth more wrong answers in a small pool with agreement.

`compare.py` on three tuning worlds, one seed each, gave medians of 0.99 for misses, 0.95 for the mean and 0.91 for the
p99. That is less than the random worlds show.
Bursts in `atrium` lost 2.0 points. The old prices gave 1.0 of that back and the old spread of job times 0.6, in single
runs with a noise of 0.5, so the cause is not known. A score with an AUC of 0.5 or 0.58 was within 0.5 points of none in
two worlds, and 0.8 and 1.1 worse in `atrium`.

Teaching lengths from half as many jobs was tried for CPU, and undone: on real prompts, ten times as many lessons saved 2.6% of
the misses.
