# Labels: a Kalman filter for each tenant

## The problem

After 30,000 labels the router missed 1.02 times as many jobs as with none, against an aim of 0.85. [An earlier study](what-labels-can-give.md) put the ceiling at 0.94, in a stand-in.

## The ceiling

The real router was told what unlimited labels could teach, in 20 tuning worlds of 7,000 jobs. Of a job's difficulty it was told only what the text shows.

| told | misses | time |
| --- | --- | --- |
| Exactly how right and wrong steps make a right job, with check-then-revise | 0.97 ± 0.02 | 1.00 |
| Each model's margin by kind, topic and text, how attempts correlate, and the strength of scores | 0.87 ± 0.03 | 1.02 |
| Both | **0.85 ± 0.04** | 0.99 |

One world gave 0.43, partly by letting its queue grow, and the rest 0.88. So the aim is about the ceiling itself, and the prize is in the margins. We had expected it in the structure of jobs, and did not build that.

## Two causes

**Labels condemned the strongest model.** Hard jobs go to it, so its jobs fail more. With independent weights, and none for how far to believe the router's own estimate of a job, the model took the blame.
In one world its margin fell to −0.2 where the truth was 1.4, and misses rose by 23%.

**Without labels it was overrated**, at 2.8 where the truth was 1.9, so its poor outputs were seldom tried again. A model's scale of scores ignored which kinds and words it was given. It now allows for them, which gave
0.992 ± 0.003 of the misses in 20 unlabelled worlds. That made a wrong order harder to correct, in 3 seeds of 18, so it now starts after 300 scores. The gain was not measured again.

## Options

The labels of 30,000 recorded jobs were replayed into a warm router, which then ran 6,000 more. Ratios are to no labels, in 14 tuning worlds. Each row builds on the one before.

| learner | misses | worst world | time |
| --- | --- | --- | --- |
| The old one | 1.016 ± 0.025 | 1.23 | 0.96 |
| A full covariance, with gains on what scores taught, and a free slope for the job's log-odds | diverged in 1 world of 5 | 1.21 | |
| No such slope; weights bounded, and drawn back to the prior | 0.957 ± 0.010 | 1.00 | 0.96 |
| No harm common to all kinds; a weight for length | 0.952 ± 0.010 | 1.01 | 0.97 |
| A quarter of the prior variance for words | 0.939 ± 0.008 | 1.00 | 1.00 |
| **Narrower priors for margins** | 0.925 ± 0.011 | 0.99 | 1.02 |
| Narrower still, and for stakes too | 0.922 ± 0.012 | 1.01 | 1.03 |

What shipped differs from the bold row in one prior: a model's has a spread of 0.16, not 0.08, so that 60 plain labels can still overturn a wrong order.

One filter for all tenants gave 0.931 ± 0.021 where separate ones gave 0.952, with one world at 1.07. That is too little to let one tenant's labels reach another.
The old weights for words had shared one hashed table, so they could. Each tenant now has its own.

**False labels still harm others through prices.** The second-largest tenant called its jobs right by how much of them the strongest model had done, and so bid more for that model.
In 3 worlds the others missed 1.02, 1.04 and 1.14 times as many jobs as when it was honest. `min_model` gives a tenant the same power.
The [remedy](labels-and-bids.md) was to scale a tenant's stakes so that labels can move its bids between steps, but not raise their sum.

## The result

These ran whole, from a cold start, with routers sharing their labels.

| worlds | misses | time |
| --- | --- | --- |
| 3 fresh tuning worlds, 3 routers | 0.96 ± 0.03, from 0.93 to 1.02 | 0.95 |
| 5 held-out worlds, 12 routers, run once | **0.895 ± 0.061**, from 0.73 to 1.11 | 1.19 |

The aim is missed, and in one held-out world honest labels still do harm. Nothing was changed after that run. Seven fresh worlds were begun, and four were stopped for lack of time. With no scores, 6,000 labels gain nothing: 1.01 ± 0.02 in 6 worlds, where the old learner gave 1.02 ± 0.03.

## Sharing and keeping

A label becomes one linear observation, which any router can apply, in any order. So routers send those, every 3 s, to each partition's leader for its executors. Nothing is merged, and a lost message loses only its labels.
The filters are saved by name, apart from the format of the router's other learning.

A label costs its own router about 0.5 ms, as before. Whole runs in which four jobs in five were labelled took 1.25 ± 0.12 times the CPU of unlabelled ones.

## Not tried

Checks' verdicts as labels, since the benchmark's checks give none. A richer model fitted in the background, since narrower priors gained at almost every step: a tenant's few thousand labels are the limit, and not the model's form.

The scripts for the ceiling and the replay are in [labels-by-tenant.patch](labels-by-tenant.patch).
