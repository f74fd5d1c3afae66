# Routing with scores: what went back to 0.3.0's way, and why

## The problem

On independent workloads 0.5.0 missed about a tenth more jobs than 0.3.0. Four tried patches recovered a quarter of that.

## Instruments

A **real** figure comes from the router itself on the virtual clock, from a cold start, in the benchmark's tuning worlds and in worlds written
from the description of the workload. One run of 4,000 jobs takes 15 s, and a ratio of two has a noise of 3 to 5%, so it cannot tell levers of 1% apart.

The **stand-in** was a throwaway C++ copy of the beliefs, scales, planner, prices and queues, which read the same worlds and their jobs' words.
It ran 12,000 jobs in 0.35 s, and is not kept. It had no admission, slow servers or agreement. It put 0.5.0 without its test of
scores at 1.02 ± 0.01 times 0.3.0's misses in 0.94 of the time, where the real routers gave 1.01 ± 0.01 in 0.92.

Changes below are in percent. Along the frontier 3% of time costs about 1% of misses, so a lever that only trades one for the other gains nothing.

## Each change since 0.3.0, alone

Stand-in, on top of 0.3.0, in 80 worlds.

| change | misses | time | verdict |
| --- | --- | --- | --- |
| Scores read as weak where their histogram has one mode (floor 1.2, not 2) | +1.9 ± 1.0; +8 where quality is graded; +46 at worst | −2.1 | Undone |
| A rosier prior: 0.72 + 1.0, not 0.55 + 1.3 | +1.9 ± 0.8; +5 in the described worlds | −2.1 | Undone |
| Time valued by risk and by length | +1.3 ± 0.4 | −5.9 | Undone, since misses come first |
| Correction for a grader's liking of length | +0.1 ± 0.3; −0.9 ± 1.0 where every grader has it | +0.7 | Deleted |
| Sharper evidence, for the job's share of noise | +0.4 ± 0.5 | +0.7 | Deleted |
| Less repair by later steps | +0.3 ± 0.5 | +2.2 | Undone |
| More doubt about time | +0.3 ± 0.5 | −0.6 | Undone |
| Bounds on how alike attempts are | −0.1 ± 0.3 here, but −2.2 ± 0.7 later, where scores share noise | +1.2 | Kept |
| Less giving up on doubtful jobs | −1.1 ± 0.4 | +1.9 | Kept |
| Less noise shared by models | −0.8 ± 0.5 | +1.6 | Kept |
| The newsvendor's target for prices | −0.4 ± 0.5; real, with bursts: −1.6 | −0.1; +1.9 | Kept |
| A weight for each word and model | −0.6 ± 0.5 | +0.6 | Kept, as labels use it too |

So there was no single cause. Three changes each bought time with misses, and they fell on the same worlds: weak models with mediocre scores.
The test for useless scores then added to that in long runs, by reading an AUC of 0.7 as noise.

## A cause that both releases had

In one world the strongest model was judged right 13% of the time, where the truth was 88%, and stood 80% idle. Of its scores, 8% were clipped to 1.
Under the logistic shape, the edge of that last bin lies at a log-odds of 10, which passed for a far mode of right outputs.
The fit now leaves clipped ends out. A histogram may also move one model against the others only as far as its two modes are plain.
Together these gave −1.1 ± 0.8, and −3.5 on scales of odd shapes.
At first the models' mean separation said how plain the modes were. One odd scale could then vouch for itself, and closed the gap in 4 scripted runs of 20.
The least separation says so now. The figures below were measured before that change.

## Useless scores

`validity.py` is gone. A score that is all noise and a useful score on jobs that are all alike leave the same traces, so no test without verdicts
can part them, and the two errors do not cost the same. Stand-in, 18 worlds, against reading the score at 1.7:

| true AUC | with no score | read as 1.0 | 0.3.0 |
| --- | --- | --- | --- |
| 0.5 | −11.8 ± 1.1 | −6.3 | +3.2 |
| 0.6 | +0.8 ± 1.1 | −4.9 | +3.9 |
| 0.7 | +17.1 ± 2.0 | −1.3 | +4.6 |

Over the whole family, floors of 1.4 and 2.2 cost 0.8 ± 0.6 and 1.4 ± 0.4 against 1.8. The low one loses where quality is graded.

## The result, and each lever alone

Real, against 0.3.0, one seed a world. The cases are steady load, bursts, drift and slow servers.

| router | worlds | misses | worst world | mean time | p99 |
| --- | --- | --- | --- | --- | --- |
| 0.5.0, 50 servers | 40 | 1.028 ± 0.012 | 1.22 | 0.92 | 0.84 |
| This, 50 servers | 40 | 0.949 ± 0.012 | 1.10 | 1.02 | 1.01 |
| This, 600 servers and 12 routers | 10 | 0.960 ± 0.010 | 1.02 | 1.01 | 0.95 |

The aim was 0.95 in no more time, so it is just missed, even on the worlds that were tuned on. The last row had a slightly stricter
test of plain modes (2.2 to 3.0), which was not kept. [The benchmark's page](../benchmarks/routing-benchmark.md) has the held-out worlds.

Stand-in, 90 worlds with bursts and drift. Each row takes one lever out of the final router, so a positive figure is its gain.

| back to 0.5.0's | misses | time |
| --- | --- | --- |
| Value of time | +2.8 ± 0.4 | −10.1 |
| Priors for the models | +1.5 ± 0.4 | −3.7 |
| Bar for a further request: 0.004 and 0.001 for a usual step's tokens, now 0.002 and 0.003 | +1.5 ± 0.4 | −2.2 |
| Floor on trust, as 1.2 | +1.3 ± 0.5 | −2.1 |
| No prediction of length from the deadline | +1.0 ± 0.4 | −0.8 |
| Least doubt that is looked at: 0.035, now 0.02 | +0.7 ± 0.3 | −0.7 |
| Queue of a full pool: 0.1 a slot, now 0.2 | +0.5 ± 0.2 | −1.9 |
| Slower learning of words | +0.4 ± 0.4 | −0.2 |
| Fit of clipped scores, and free gaps | +0.3 ± 0.4 | −1.0 |
| Less repair | +0.3 ± 0.4 | +1.7 |

Most of these spend the time that 0.5.0 saved. At equal time the router is only about 3% better than either release.

With the wider gap between models, jobs that all became harder got the weakest model named as degraded in 4 runs of 40, against none of 20 before.
A model must now explain the measures better than any other cause by a chi-squared of 7, not 4. That left 2 of those 4.

## What did not help

Forty-two constants were moved at once, in 1,800 opposite pairs of runs, and those that had moved were then tried alone.

| tried | misses |
| --- | --- |
| Narrower, quicker prices; a longer head start; choosing a waiting step's model less often | Each within 0.3 of nothing |
| A table of stakes for plan, solve, check and revise | 0.0 ± 0.4 |
| Learning how difficulty follows length | +0.2 ± 0.4 |
| Allowing for noise that two scores of one step share | −0.4 ± 0.4, for 1.8 of time |
| Holding each model's level to its scale's | +0.1 ± 0.3 lightly, +2.9 ± 1.4 firmly |
| Ranks alone, with no fit of histograms | +0.2 ± 0.6. It cannot correct a wrong order. |
| Learning from every output and job, not a sample | −0.3 ± 0.3 |

Our wrong guess was that better estimates of each model's error rate were the way forward. Told the true rates, the planner gained nothing (+0.2 ± 0.9).
The truth about how attempts correlate is worth 1.6 ± 0.6, about which steps matter 1.2 ± 0.7, about a job's length 2.9 ± 0.7, and about its difficulty 3.9 ± 1.1.

The stand-in's source is in [back-to-0.3.0-stand-in.patch](back-to-0.3.0-stand-in.patch). It is a record of the method, and its exporter needs a world module that is not kept.
