# What plain rules did better: using slack, and whole jobs

## The problem

Without scores a plain rule beat the router in some worlds of recorded text. [An earlier study](misses-near-the-ceiling.md) put that down to short runs, and left it.
We ran 50 more tuning worlds, and printed every loss. A rule was over a point ahead in 11, by up to **23.6 points**. There were two causes.

- **Slack went unused.** In the worst world 44% of steps ran on the weakest model, while jobs took 3% of their deadline. `slack-40` sent none there. That is a
  batch with a loose deadline, which users really send. The queue for a strong model was limited to two steps' time, and its own steps counted as crowding, which then closed it.
- **Strong models were spread over many jobs.** A fixed split gives them whole jobs. Where every step must be right, a job's chance is a product, and one weak step spoils what the others gained.

## Instruments

The [stand-in](back-to-0.3.0.md#instruments) now reads recorded answers too, without agreement. It runs 100 worlds of text with two seeds each in two seconds. [A patch](slack-and-whole-jobs.patch) has those changes, with every lever below.
A real run of a text world has a noise of about 0.7 points, which had hidden most of these.

## Each lever alone

Points of misses in the stand-in, without scores. Errors are about 0.1, or 0.3 for the queue, whose gain is in few worlds.

| lever | text | simulated | kept |
| --- | --- | --- | --- |
| A queue in proportion to slack, with a price that is slow to follow it | −0.85 | +0.12 | yes |
| Then each of these on top of such a queue: | | | |
| A standing queue over twice as long | −0.10 | | yes |
| No standing queue | +0.40 | | no |
| Earlier steps' risk counts in full, not to the power 0.65 | −0.37 | +0.02 | yes |
| To the power 1.5 | −0.66 | +0.09 | no |
| Prices multiplied by the job's length to the power 0.8 | −0.59 | | yes |
| To the power 2, within a factor of 3 | −0.89 | +0.12 | no |
| By the length that is *left*, not the whole | +0.98 | | no |
| A waiting step chooses again within 12% of its deadline | −0.21 | −0.03 | yes |
| Every mistake is fatal | −0.42 | +0.40 | no |
| Planning later steps on their best model | +0.31 | | no |

The markup by length came from a search over 24 constants, and we had not thought of it. A step's cost already grows with its length, so it hardly changes which jobs come first. It sharpens the line between them.

In the real router a power of 1.5 gained 0.4 on text and lost 0.3 in simulated worlds. Redoing short steps had been discounted, since a short output is more often right already.
Without the discount, 24 simulated worlds gained 0.25 ± 0.10. With a power of 0.8 too, and redoing only where 0.65 of the length is shared, they gained 0.47 ± 0.14, and text lost 0.15.

## What the first version broke

It counted a pool as calm while the weakest model kept up. In a flood everything then queued for the strong model, and 20 tests failed: tenants' shares, admission, and shortest work first.
Now the offered work must also be under what the pool can do, over a quarter of the usual deadline. When that ends, a long queue's steps go back to the shared queue, or they would hold it up.
A job with no deadline allows only a short queue, because chats had waited 30 s beside an idle model. A trusted judge allows none, or the weak model would get too few outputs to grade.

## The result

The real router, against itself before, in 40 tuning worlds of text:

| the run lasts, in deadlines | worlds | points | time |
| --- | --- | --- | --- |
| Under 1 | 5 | −7.0 ± 4.3 | 3.2 times |
| 1 to 5 | 22 | −1.5 ± 0.4 | 2.2 times |
| Over 5 | 13 | −0.7 ± 0.3 | 1.4 times |

So **most of the gain is for load that ends or varies**. A queue adds no capacity, and under endless steady load little more than the last row remains.

On fresh tuning worlds it was 2.2 ± 0.5 points ahead of 0.5.0 in 40 of text, and 2.3 ± 0.7 in 12 simulated ones. On text it was never more than 0.6 behind `slack-40` or `split-90`.
Those runs took a job's mean time for its median, which was then undone for pools with no scores.

## With scores

There the queue would miss the target for time. The markup, at a power of 0.4, saved 2.6% of the time at no cost in misses (−0.2 ± 0.4%, stand-in, 100 worlds). Taking a job's mean time for its median saved 1.3% (0.0 ± 0.4%).
Together, in the real router on 32 fresh worlds, they gave 3.5% less time and −0.7 ± 0.9% misses. The markup alone gave 1.6% and −0.1 ± 0.5%.
The second kept `prefer: "quality"` from a slow model that just fitted the deadline, and cost 0.15 points on text, so it applies to neither.

Nothing else beat the usual trade of 1% of misses for 3.5% of time. We tried queues by shortest step, by shortest rest and by the cμ rule; second attempts first and last; stakes that follow ease or slack;
and other weights for a retry on the same model or on one that was tried.

A live step now passes others in a pool with room. In four runs where a quarter of the jobs were live chats, their wait for a slot at p99 went from 0.9–1.5 s to under 0.1 s. The other jobs missed 9.4% either way.

## Calls with no headers

In 12 worlds whole jobs missed 22.4%, unhurried chats 29.8%, and recognised conversations 27.6%. Pricing a call's time as a fifth of a whole's gave −0.0 ± 0.6 points with a loose guess at the deadline, and +0.4 ± 0.8 with a tight one.
Single worlds moved 5 points either way, so the unknown deadline is the limit, and not the form of the cost. Serving older conversations first gave −0.4 ± 0.2, and was kept.

## A model that is overtaken

When the weakest model became nearly the best, the middle one was named as degraded in 1 seed of 12 before these changes, and in 2 or 3 after. It does lose votes then.
But the measures rise as a whole, which in six real falls they never did, so that is now a condition.
It does not end such false alarms: a later change brought one back.

## The held-out worlds

They ran once, at `7d64f44b`, which also has that day's changes to the reading of scores and to labels. Nothing was tuned on them.

| | before | after |
| --- | --- | --- |
| With scores: misses, the worst world, and time, against 0.3.0's | 0.915, 1.05, 1.06 | 0.885, 1.00, 1.08 |
| No scores, simulated: points ahead of 0.5.0 | 1.4 | 1.7 ± 0.5 |
| Text: points ahead of 0.5.0, and time against it | 0.7, 1.45 | 2.9 ± 0.7, 2.93 |
| Text: worlds over a point behind a rule, and the worst | 4, by 6.5 | 1, by 1.6 |
| 30,000 labels, against none | 0.895 ± 0.061 | 0.995 ± 0.026 |

The time that was saved on tuning worlds does not show here. We did not separate the two sets of changes, which would have spent these worlds.
