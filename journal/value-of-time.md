# What time is worth

## The problem

0.3.0 charged 0.02 of a job for using a whole deadline, so a job took a slower model for almost any gain
in confidence. Prototypes found that a job with no deadline took 2.8 times as long on an idle pool as on
the fastest model. At 70% load they split a job's time into 36% for the fastest model alone, 17% for
choosing slower ones, 23% for batching, 19% for second attempts and 4% for queueing. A flat 0.002 jobs a
second gave 0.91 of the mean and 0.82 of the p99 for 0.4 points of misses, and 0.005 gave 0.82 and 0.70
for 1.1. No policy that they tried escaped that trade.

## The default

A flat rate suits only jobs of about half a minute. Where jobs take ten minutes it would price a job's
time above the job, and send everything to the weakest model. So a second is charged against the pool's
mean run time, which is taken as at least 20 s, and at least a tenth of the job's own deadline.

Against 0.3.0 in four tuning worlds, at 50, 70 and 95% load and in bursts, one seed. Points are means,
and times are medians of ratios. The first row is close to 0.3.0's own rate, so its 0.32 points, nearly all in
`atrium`, come from other changes of the time. A difference under 0.15 points is noise.

| Cost of one mean run time | Power of the job's length | Points | Mean | p99 |
| --- | --- | --- | --- | --- |
| 0.012 | 0 | +0.32 | 0.98 | 0.97 |
| 0.035 | 0 | +0.55 | 0.94 | 0.91 |
| 0.05 | 0 | +0.66 | 0.92 | 0.88 |
| 0.08 | 0 | +0.95 | 0.87 | 0.83 |
| 0.04 | 0.5 | +0.77 | 0.91 | 0.84 |
| 0.03 | 1 | +0.77 | 0.89 | 0.81 |

Charging long jobs more buys the tail more cheaply than a higher rate does. They are few, so their
lost quality costs few misses, and they hold much of the strong models' time.

The first default was 0.035 with a power of 0.5. After the changes to learning, in six worlds at 30, 70 and 95%
load and in bursts:

| Cost | Power | Points | Mean | p99 |
| --- | --- | --- | --- | --- |
| 0.012 | 0.5 | −0.36 | 1.01 | 0.96 |
| 0.035 | 0.5 | −0.05 | 0.95 | 0.87 |
| 0.025 | 1 | +0.14 | 0.94 | 0.84 |

The aims were 0.92 and 0.85. A higher rate would reach them, but misses come first, and they had no
room to give. A bursting tenant's time is discounted as its success is, or it would buy speed with
quality faster than others do.

On the finished router, 0.035 cost more misses than that. The first run on the held-out worlds showed it
(1.01 times 0.3.0's misses at the median, and six rows of 44 worse by over a point), as the tuning worlds
already had. So the rate was swept once more, on the six tuning worlds alone, with 20,000 jobs a case. Each
cell has two medians of 18 rows: 50% and 95% load and a model that gets worse, then 70% load, bursts and a cold start.

| Cost | Misses | Rows of 36 worse by over a point | Mean | p99 |
| --- | --- | --- | --- | --- |
| 0.012 | 1.000, 0.995 | 1 | 1.00, 1.00 | 0.94, 0.95 |
| 0.018 | 1.005, 0.998 | 3 | 0.98, 0.99 | 0.88, 0.90 |
| **0.025** | 1.006, 1.001 | 1 | 0.96, 0.98 | 0.86, 0.90 |
| 0.035 | 1.021, 1.006 | 4 | 0.92, 0.95 | 0.82, 0.85 |

No rate reaches 0.95 of the misses. The default is the highest at which they stay level with the lowest
rate's. This is the only change that the held-out worlds prompted, and they were run again after it.

In `cellar`, which has no scores, the default moves the mean by 1% at most. The configured order is then
all that the router knows, and it probably promises far more from a strong model than the time costs.

## `prefer`

`speed` has no least time: a job of one second must also leave a slow model. It is charged against the
mean job, which is what minimises the mean, but against at most three times its own run time, so that
short chats among long jobs are hurried too.

At 10% load, one seed: mean job time and wrong jobs, as ratios to those of the fastest model alone. The
aims were 1.3 and 0.67.

| Cost of one mean run time | quillmark | atrium | cellar | bazaar |
| --- | --- | --- | --- | --- |
| 0.15 | 1.73, 0.30 | 1.60, 0.47 | 1.94, 0.40 | 2.06, 0.12 |
| 0.25 | 1.51, 0.36 | 1.46, 0.52 | 1.63, 0.50 | |
| 0.5 | 1.27, 0.55 | 1.29, 0.61 | 1.31, 0.66 | 1.58, 0.27 |
| 0.8 | 1.17, 0.64 | 1.15, 0.73 | 1.16, 0.75 | |

Better learning then made strong models more attractive, and 0.55 gave a median of 1.34. At the 0.68
that was chosen, the medians of six worlds are 1.26 and 0.54. `bazaar` stays at 1.53 in time, with 0.30
of the wrong jobs, and `cellar` at 0.71 in wrong jobs: one rate cannot suit every gap between models.

`quality` nearly drops the charge, and counts a late right answer as 0.3 of a hit, where others count
0.05. At 70% load in six worlds, with every job asking for it, 0.2 to 1.2 points more were right than
by default, in up to 12% more time. It does not outbid other jobs for strong models: any tenant could ask.
