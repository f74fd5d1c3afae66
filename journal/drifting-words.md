# Words whose weights drift, and why the repair was not kept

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

## The choice

None was kept. Each costs time in long runs, a target that is already missed, and none saves misses by more than its error. **Our guess was wrong** that so false a belief must cost misses.
It probably falls on jobs that are nearly always right anyway, where it saves second attempts. That was not checked.

The last row is the one to take up, and [a patch](drifting-words.patch) has it. It was about to go in, since 38,000 jobs are only 76 s at 30,000 a minute, but it fails
`test_labels_do_not_change_how_another_tenants_scores_are_read`: a separation of 2.36, against 1.93 ± 0.3. Whether that is chance was not found out. What is not known is the cost after hours or days, since no run had more than 38,000 jobs.
