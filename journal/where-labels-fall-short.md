# Where labels fall short of the truth

## The problem

In the held-out worlds, 30,000 labels leave 0.96 of the misses, against an aim of 0.85. [The last study](why-labels-gain-less.md) found that the rest lies in the margins, but not in which part of them.

## The method

A router ran 30,000 labelled jobs on 50 servers, in each of 16 tuning worlds, of which most were widened as in that study. Its learning was restored for each trial, which measured 5,000 jobs after 700.
The first eight worlds were taken in order. The second eight were kept to confirm a change, and half of them were picked because their models differ most by topic.

Changes are 100 times the mean logarithm of a ratio of misses, with one seed a world. Learning the same labels again by replay moved a world by about 5, so the small rows below are within the noise.

## The split

One part of a labelled tenant's beliefs at a time was swapped for the truth. Its bids were still [scaled](labels-and-bids.md), and the planner was unchanged.

| told, against the labelled router | first eight | second eight |
| --- | --- | --- |
| How hard a step is, by its kind, topic and text | −1.4 ± 1.9 | not run |
| Which model suits it | −5.1 ± 3.8 | −1.5 ± 1.4 |
| How attempts correlate | −3.1 ± 1.5 | +0.9 ± 2.0, in five |
| How to read each model's scores | −4.1 ± 1.8 | −0.3 ± 1.9 |
| **All four** | **−18.1 ± 3.2** | **−8.5 ± 5.1** |
| Nothing, and what labels taught is dropped | +11.8 ± 7.1 | not run |

Which steps matter was not measured again. Alone it gave −0.5 ± 1.5 in the last study, and about −3 on top of the margins.

So the gap is in the estimates: today's planner does gain from true ones. But no part holds most of it. In one world all four gave −42, while the two that were tried alone gave 0 and −8.
Our reading is that the learned weights make up for each other's errors, so that correcting one alone gains little. A label tests only the sum of a prior and a score's evidence.
In one world whose scores rise with length, labels lowered the prior for long jobs, and the true chances rose by only 0.3 for each unit of the predicted ones.

Two things were checked on the outputs' true rightness, in the first eight worlds.

- **Choosing between two outputs has no room.** A rule fitted to the truth kept a right output in at most 0.5 points more of the steps that had two.
- **Finding wrong outputs has room, but these labels do not reach it.** The most doubted quarter of first outputs held 72% of the wrong ones, and 77% after a fit to each step's truth.
  Six forms of a batch regression on each tenant's labels left from 2% fewer to 8% more harmful outputs unfound than the filter does.

## What was tried

The largest single part was which model suits a job. In the four of the first eight worlds where models differ most by topic, that skill has a spread of 0.17 to 0.30 of margin.
These are fits to the recorded labels, on top of what the router had learned.

| each alone | error left in those four worlds | in two where models do not differ by topic |
| --- | --- | --- |
| The router | 0.29, 0.13, 0.14, 0.15 | 0.02, 0.05 |
| A weight for each workflow and model | 0.28, 0.13, 0.14, 0.15 | 0.03, 0.05 |
| A gain of its own for what scores taught of topics, bounded at 0.4 | 0.24, 0.13, 0.14, 0.13 | 0.02, 0.05 |
| A further weight for each word and model, with ten times the prior variance | 0.25, 0.13, 0.14, 0.13 | 0.04, 0.06 |
| A weight for each true topic and model, which clusters of texts could at best match | 0.18, 0.12, 0.12, 0.09 | 0.04, 0.07 |

The gain, eight times the variance for words on a model, and a separation for each model then went into the router together. They were not run one by one.

| against the same labels, replayed | misses | time |
| --- | --- | --- |
| First eight worlds | −0.5 ± 2.2 | −1.9 |
| Second eight | **+2.1 ± 0.8** | −0.3 |

Three of the four worlds that were picked to favour it got worse too. **Our wrong guess** was that a smaller error in the largest part would show in misses.
As in the last two studies, more freedom did not pay on one tenant's few thousand labels.

## The choice

Nothing changed, so false labels were not tried again. [A patch](where-labels-fall-short.patch) has the change and the scripts.

The study also found that [some words' weights drift](drifting-words.md), with labels or without. The first world's split was measured with such a weight at 6.7, and that world gives most of the −5.1.
Its replays used another recording, made with the drift repaired.

Not tried: clusters of texts, narrower priors for words, and one likelihood for scores and labels together, which could tell a hard step from a score that is biased against it.
