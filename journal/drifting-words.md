# Words whose weights drift

## The problem

`Regression._credit` takes the mean error of recent jobs from each job's lesson, so that words do not learn what the steps' weights do. It takes the same amount from a job that showed nothing,
such as one so easy that no score could change our mind. Such a job's words are then pushed one way for as long as the router runs.

In long runs with scores, the largest margin that a job's words gave to one model reached 12 and 8 in two worlds, and was still rising. True margins of that sort are under 1. It happened in three of seven worlds that were looked at.
A prospect's margin is limited to 3.2, so the router takes that model to be all but certain on that topic.

## Three repairs

Short runs have 4,000 jobs, in fresh tuning worlds. Long runs have 22,000, in two tuning worlds whose ranges were widened, and which were chosen because they drift. Each has one seed, and a long run's noise is a few percent.
Changes are in percent.

| a job's part of the mean error | short: worlds | misses | time | long: largest margin | misses | time |
| --- | --- | --- | --- | --- | --- | --- |
| The same for all, as now | | | | 12.1, 8.3 | | |
| In proportion to what it showed, with the mean known from the first job on | 32 | −0.1 ± 1.2 | +6.7 ± 1.5 | | | |
| The same for all but those that showed under a quarter of the usual | 20 | +0.1 ± 0.8 | −0.1 ± 0.7 | 3.1, 4.1, and rising | 0, +2 | 0, +10 |
| In proportion, with the mean learned slowly, as now | 20 | +0.8 ± 0.8 | +0.2 ± 0.6 | 0.9, 1.4 | −4, 0 | 0, +15 |

The first was also run for 8,000 jobs after 30,000, in five widened worlds. No margin passed 1.1, misses changed by −2 ± 4, and jobs took 4 to 17% longer.

None saved misses by more than its error, so we took the drift to be harmless. **That was wrong:** the runs were too short.
The last row is "the patch" below, and "today's code" is `cd2f9c56`.

## Runs of 190,000 to 370,000 jobs

One router ran about 50 servers at a steady load of 0.54 to 0.83, with scores and no labels. That is 8 to 37 jobs a second, for 2.6 to 7.5 hours of the virtual clock.
The worlds are tuning worlds 300 to 307, widened as in [the study of labels](where-labels-fall-short.md), but for 300, 303 and 306. Each has one seed, and both routers got the same jobs.
[The scripts](drifting-words-scripts.patch) run as `python lab/long.py WORLD 1 1000000`.

Runs were stopped by the wall clock. Those of 300 and 302 to 305 got eight more minutes because their margins were rising, so figures for the last jobs lean towards worlds that drift.
Each cell has today's code, then the patch. A margin is the largest that any job's words gave, of either sign.

| world | jobs | misses, first 40,000, % | last 40,000 | mean time, first, s | last | largest margin for one model, last | for all models, last |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 300 | 300,000 | 21.6 / 20.7 | 23.0 / 20.6 | 18.4 / 18.6 | 18.3 / 19.9 | 27.6 / 7.9 | 26.2 / 7.4 |
| 301 | 250,000 | 12.1 / 12.6 | 12.1 / 12.1 | 15.3 / 15.5 | 15.1 / 15.4 | 1.7 / 1.0 | 1.4 / 1.3 |
| 302 | 350,000 | 31.8 / 31.3 | 37.4 / 60.4 | 25.7 / 26.4 | 15.8 / 10.4 | 56.2 / 8.4 | 12.3 / 25.7 |
| 303 | 300,000 | 17.8 / 17.9 | 24.0 / 19.6 | 132.8 / 133.5 | 42.2 / 59.8 | 68.5 / 9.4 | 22.8 / 2.2 |
| 304 | 320,000 | 5.5 / 5.5 | 15.2 / 22.5 | 27.6 / 27.5 | 22.1 / 17.9 | 83.5 / 31.2 | 45.6 / 22.2 |
| 305 | 370,000 | 28.2 / 27.3 | 32.8 / 27.6 | 16.0 / 16.2 | 14.6 / 15.7 | 24.2 / 16.6 | 6.8 / 3.0 |
| 306 | 190,000 | 2.7 / 2.7 | 3.0 / 2.9 | 56.2 / 51.3 | 59.2 / 58.8 | 0.6 / 0.4 | 0.8 / 0.7 |
| 307 | 270,000 | 30.7 / 30.8 | 31.3 / 31.4 | 20.2 / 20.1 | 20.2 / 20.2 | 0.6 / 0.4 | 0.6 / 0.6 |

Changes are 100 times the mean logarithm of a ratio, with its standard error over the eight worlds.

| jobs | the patch against today's code: misses | time |
| --- | --- | --- |
| The first 40,000 | −0.5 ± 0.9 | −0.4 ± 1.3 |
| 40,000 to 120,000 | −1.4 ± 1.0 | +1.4 ± 0.4 |
| 120,000 to 190,000 | −7.4 ± 4.7 | +2.8 ± 2.5 |
| Each pair's last 40,000 | +4.4 ± 9.0 | −1.4 ± 7.9 |
| All | +1.2 ± 4.0 | +0.6 ± 1.3 |

| the last 40,000 against the first | misses | wrong answers | time |
| --- | --- | --- | --- |
| Today's code | +22.9 ± 11.8 | +23.0 ± 11.8 | −23.9 ± 14.4 |
| With the patch | +27.8 ± 18.0 | +28.0 ± 18.0 | −25.0 ± 14.8 |

**The drift costs misses.** On today's code they rose in five of eight worlds, which are the five whose margins ran away. In 304 the rise began after about 130,000 jobs, or two hours, and misses nearly tripled.
World 300 went on past its pair's end, and jumped from 24% to 39% between 310,000 and 350,000 jobs. The added misses are wrong answers, and jobs mostly got faster, as if the router had stopped checking work that it was sure of.

**The patch only delays it.** Margins pass 7 in the same five worlds. It ends better in three of them and far worse in two: 60% against 37% in 302, and 22% against 15% in 304.
So there is a second cause, which also moves the words' weights for all models. It was not found.

One untested guess: a prospect's margin is cut off at `MOST_MARGIN`, so past that limit a higher weight changes no prediction, while `judging.absorb` still credits each score to it.

## The test of the tenants' separation

With the patch, `test_labels_do_not_change_how_another_tenants_scores_are_read` read a separation of 2.36, against 1.93 ± 0.3 without labels. That is chance.
Over 100 seeds, the separation without labels is 2.42 with a deviation of 0.17, with the patch or without, so the test's seed has an unusually low reference.

| shift from the run without labels | today's code | seeds past 0.3 | with the patch | seeds past 0.3 |
| --- | --- | --- | --- | --- |
| Labels against the scores | −0.02 ± 0.02 | 16 | +0.01 ± 0.02 | 15 |
| Labels harsher than the scores | +0.02 ± 0.02 | 11 | +0.01 ± 0.02 | 14 |
| No labels, but other scores drawn after 2 s | −0.03 ± 0.03 | 23 | −0.03 ± 0.03 | 21 |

One or both of its cases exceeded that limit on 21 seeds with today's code, and on 24 with the patch. With either code, the other tenant's share of right answers is 98.2 to 98.4% beside labels and 98.7% without, each ± 0.1.

The test now takes the mean shift over seeds 1 to 6 and allows 0.25. It makes its other checks on every seed. Three leaks were planted in the patched code:
shared weights learned from the labelled forecast, and all or 0.3 of the tenant's own correction added to the shared separation. The new test failed in all six cases, and the old one in five.

## The repair

Nothing drew a weight back. Past its ceiling of precision it forgets its prior too, and past `MOST_MARGIN` no score can contradict it. That is our reading. We tried two more levers, on the regression of quality alone:

- **Fading.** Each job takes away a 2,000th of its words' evidence, whether or not it showed anything.
- **A limit.** A job teaches nothing that would take its words' sum further past 1.

Each cell has the misses in percent over the last 40,000 jobs, and the largest margin in them. A star marks a run that was stopped 10,000 to 50,000 jobs sooner. The seed is as above.

| world | jobs | none | patch | limit | patch, limit | patch, fading | limit, fading | **all three** |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 300 | 350,000 | 36.3 (72) | 20.6 (8)* | 21.6 (7) | 21.3 (4)* | 20.2 (2) | 20.8 (2) | 20.3 (2) |
| 302 | 350,000 | 37.4 (56) | 60.4 (26) | 41.9 (480) | 45.8 (112)* | 43.8 (19) | 34.4 (3) | 32.6 (2) |
| 303 | 300,000 | 24.0 (68) | 19.6 (9) | 24.0 (859) | 18.3 (41)* | 17.2 (1) | 16.9 (1) | 17.3 (1) |
| 304 | 330,000 | 16.0 (100) | 22.5 (31)* | 21.4 (1,131) | 16.4 (110) | 5.3 (1) | 5.3 (1) | 5.3 (1) |
| 305 | 390,000 | 32.9 (33) | 27.6 (17)* | 28.2 (19) | 27.9 (17)* | 28.3 (5) | 28.9 (3) | 26.7 (3) |

Fading alone was stopped by 90,000 jobs, when margins had passed 20 in two worlds. **We expected the limit to be enough, and alone it gives the largest margins of all.** We did not find out why.

## The choice

All three went in. Their runs went on to 350,000 to 430,000 jobs, and misses in the last 40,000 were 0.4 ± 2.4% above those in the first. Jobs keep their early times, and so are slower than those of a router that has drifted and stopped checking.
With eight routers that share evidence, world 300 went from 21.0% to 20.6% in 170,000 jobs. Without the repair it stayed at 21.2%, while the largest margin for one model rose from 1.2 to 2.0.

| short runs, against `cd2f9c56` | tuning worlds | misses | time |
| --- | --- | --- | --- |
| `scored` | 20 | 0.996 ± 0.007 | 1.01 |
| `surge` | 15 | 1.013 ± 0.010 | 1.00 |
| `no-scores` | 10 | 1.005 ± 0.006 | 1.00 |

The repair was chosen on the five worlds that judge it, with one seed. Its two constants are first guesses. The held-out worlds were not run again, nor were long runs with labels, judges or real text.
0.5.0 takes the mean error in the same way, but was not run for long.

**Shared evidence passes the limit.** A reviewer (a model) gave every router the same false lesson for every job, and had them share in step. The margin peaked at 1.0 with one router, 2.8 with three, 7.0 with five and 14 with twelve, where it then stayed.
Before the repair, a like run of twelve reached 59. The eight routers above showed nothing of the kind, but each had only 21,000 jobs.
