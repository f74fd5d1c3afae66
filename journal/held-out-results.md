# The router on the second held-out worlds

`compare.py --size held-out`, with 0.3.0's router in the same engine on the same jobs. The first table has its first two runs; [a fourth](#the-fourth-run) is the current one.
After the first run the default [value of time](value-of-time.md) was lowered, on the evidence of the tuning
worlds. Nothing else was changed for these worlds.

| Case | Aim, as a ratio to 0.3.0 unless it says otherwise | First run | Second run | |
| --- | --- | --- | --- | --- |
| every case | fewer misses than the best rival | 59 of 60 | 59 of 60; 0.3.0 has 52 | missed |
| | half the best rival's misses | | 0.69; 0.3.0 has 0.74 | missed |
| real text | misses 0.75, in 1.15 of the time | 0.94 in 1.16 | 0.95 in 1.14; best row 0.74 in 1.26 | missed |
| | a worse model named in 120 s | GSM8K only | GSM8K only | missed |
| weak scores | at most 0.5 points over no score | 1.6 | 2.0, in one row of six | missed |
| caches | 60% cached, misses 0.7, mean 0.75 | 85%, 0.57, 0.57 | 85%, 0.57, 0.58 | met |
| ten minutes of overload | misses 0.85, mean 0.45 | 0.95, 0.57 | 0.95, 0.57 | missed |
| | 96% on time; the longest tenth no worse | 98%; 1.11 | 98%; 1.11 | met; missed |
| a surge of 50 s | within 1.5 points | 0.9 | 2.2, in one row of four | missed |
| the usual cases | misses 0.95, none over a point worse | 1.01; 6 of 44 are | 1.00; 9 of 44 are | missed |
| | mean 0.92, p99 0.85, 1.25 requests a step | 0.96, 0.83, 1.27 | 0.99, 0.89, 1.28 | missed |
| 20,000 labels | misses 0.88 | 1.03 | 1.03 | missed |
| `prefer: "speed"` | 1.3 of the fastest model's time, 0.67 of its wrong jobs | 1.29, 0.69 | 1.28, 0.68 | met; missed |
| the router's CPU | 1 | | 1.35 | missed |

**Lowering the value of time did not do here what it did on the tuning worlds.** The median fell by a
hundredth, but quarry got no better, and the p99 lost the aim that it had met. The default was left as the
tuning worlds chose it, since choosing again would make these worlds tuning worlds too.

Quarry is the one world that is worse than under 0.3.0 in every usual case, mostly in its longest jobs. The
value of time is therefore not the cause, or not the only one. All its rows share one warm-up, so one unlucky
warm-up would look the same. Running tuning worlds from several warm-ups is the first thing to try.

The gains are where 0.3.0 was blind: prefix caches, and answers that can be compared. Where it already had
scores, the new estimators gained nothing that these runs can show.

## On a real cluster

The benchmark said that a cold start was no worse than under 0.3.0. A real cluster disagreed. Each run had
12 nodes and 600 servers of `quillmark` on one machine, started cold, and was offered 500 jobs a second. Jobs
still running at the end count as missed. One run each; the first two ran side by side, and so did the last two.

| | cores | offers; then waited | missed | right, of those completed | requests a job |
| --- | --- | --- | --- | --- | --- |
| 0.3.0 | 15 | 90 s; 100 s | 12.8% | 90.3% | not counted |
| now | 15 | 90 s; 100 s | 17.0% | 85.5% | not counted |
| now | 32 | 60 s; 70 s | 17.1% | 86.7% | 5.70 |
| now, 1,024 slots an executor, and the leader never stops second drafts | 16 | 60 s; 60 s | 17.5% | 86.9% | 5.64 |
| now, second drafts never given up for lack of CPU | 16 | 60 s; 60 s | 17.7% | 86.9% | 5.62 |

In the first pair the nodes used 1,193 and 1,112 s of CPU, and nothing was refused, failed or lost.

Jobs have 3 to 8 steps, so there seemed to be few second attempts. The first guess was that executors, at three
quarters of a core, gave them up for lack of CPU. The last row refutes that.

**The cause was the test for useless scores.** Printing each router's state showed it declaring good scores useless 23 s after
the start, after which it ignored them for 400,000 outputs. The test looks for scores that are lower on steps predicted to be hard.
While a pool fills, only its short and easy steps have ended, and the statistic has the wrong sign:

| seconds after a cold start | 9 to 15 | 15 to 22 | 22 to 28 | 28 to 34 | 34 to 46 |
| --- | --- | --- | --- | --- | --- |
| mean trace, where 0.022 was needed | -0.044 | -0.031 | 0.025 | 0.073 | 0.065 |

It waited for 28,000 outputs. The benchmark's twelfth of a pool takes minutes to make those, and the full pool 23 s. So the
virtual clock was not at fault: at full scale with eight routers it shows the same. **A threshold in counts is a threshold in
time that depends on the pool's size, and a benchmark at one size cannot find it.** Waiting for five outputs for each slot
(`5a5cba7`) brought the share of right answers on the real cluster from 86.6% to 91.0%.

The final code (`546ef00`) then ran in turn with 0.3.0 on a quiet machine of 32 cores: cold, 500 jobs a second for 90 s, and 100 s to drain.

| | missed, % | right, % | mean job time, s | nodes' CPU a step, ms | acknowledgement p99, ms |
| --- | --- | --- | --- | --- | --- |
| 0.3.0 | 12.11, 13.03, 12.31 | 91.1, 90.4, 91.1 | 28.0, 27.1, 28.5 | 4.09, 4.05, 4.01 | 45, 38, 36 |
| now | 13.06, 12.16, 12.46 | 90.0, 90.8, 90.6 | 26.4, 26.5, 26.7 | 3.97, 3.70, 3.85 | 67, 49, 62 |

Nothing was refused, failed or lost. Misses are level, within the spread of either. Over a whole run the CPU ratio is 0.95, where
[a window of 15 s](cpu-limit.md) gave 0.83, so the second figure is the optimistic one. `keelhaul demo --scale 1`, on a machine with more
work than cores, completed and verified all 149,668 jobs, and missed 13.0%.

## The third run

On `cd02194`, after [tuning on random worlds](random-worlds.md), [pricing an overload](pricing-an-overload.md) and
[a new test for worse models](worse-models.md). Nothing was changed after it. The second run's rows are in `fc21d09`.

| Case | Aim | Second run | Third run | |
| --- | --- | --- | --- | --- |
| every case | fewer misses than the best rival | 59 of 60 | 59 of 60; 0.3.0 has 52 | missed |
| | half the best rival's misses | 0.69 | 0.71; 0.3.0 has 0.75 | missed |
| real text | misses 0.75, in 1.15 of the time | 0.95 in 1.14 | 0.96 in 1.16; best row 0.74 in 1.17 | missed |
| | a worse model named in 120 s | GSM8K only | both, in 20 s | met |
| weak scores | at most 0.5 points over no score | 2.0 | 1.0, in one row of six | missed |
| caches | 60% cached, misses 0.7, mean 0.75 | 85%, 0.57, 0.58 | 84%, 0.57, 0.56 | met |
| ten minutes of overload | misses 0.85, mean 0.45 | 0.95, 0.57 | 0.94, 0.46 | missed |
| | 96% on time; the longest tenth no worse | 98%; 1.11 | 98%; 1.12 | met; missed |
| a surge of 50 s | within 1.5 points | 2.2 | 0.8 | met |
| the usual cases | misses 0.95, none over a point worse | 1.00; 9 of 44 are | 1.00; 5 of 44 are | missed |
| | mean 0.92, p99 0.85 | 0.99, 0.89 | 0.94, 0.92 | missed |
| | 1.25 requests a step | 1.28 | 1.24 | met |
| 20,000 labels | misses 0.88 | 1.03 | 0.96 | missed |
| `prefer: "speed"` | 1.3 of the fastest model's time, 0.67 of its wrong jobs | 1.28, 0.68 | 1.28, 0.70 | met; missed |
| the router's CPU | 1 | 1.35 | 1.29 | missed |

The CPU ratio compares with stored runs of 0.3.0, made when the machine's load was different. Counting bytecodes in
`quillmark` has no such noise, and gives 1.2 to 1.25.

Rivals share our predictors and queue, so they were measured again with their stored settings. Most moved by under a point,
but three overload rows got 9 to 17 points worse, since settings tuned for the old queue no longer fit. Taking those would
flatter us. **Each row therefore shows the lower of the two figures**, and the stored ones were left as they were.

**Quarry is cured, and a full pool is the new weak spot.** At 95% load estuary went from 16.1% to 18.5% and tribunal from 21.9% to
27.4%, both with much shorter jobs. So the router now gives up too much quality to keep a queue short. The floor under prices used
to rise with the queue over the usual deadline, and now rises with the queue alone, which may be the cause. Squaring that term, in
seven tuning worlds at 95% load, in a burst, a surge and a loss of servers, gave 0.966 of 0.3.0's misses against 0.982, for 0.981 of its
time against 0.971. None of those worlds shows the fault strongly, and one then lost to a rival, so it was not adopted. The next
step is to look among the random worlds for one with short jobs that does.

Pairs are new and 0.3.0. Times are ratios on the jobs that both complete. Rivals were not tuned for the
cases of scores, labels, speed and a bad server.

| case | world | jobs | miss % | best rival | mean | p99 | requests | cached % | longest miss % | named after s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| steady-30 | estuary | 4975 | 11.6/10.9 | 17.8 cascade | 0.94 | 0.98 | 1.36/1.31 | 0/0 | 31/28 | - |
| steady-30 | meadow | 4222 | 19.0/19.0 | 22.3 fixed-split | 0.96 | 0.97 | 1.00/1.00 | 0/0 | 43/44 | - |
| steady-30 | quarry | 6380 | 5.5/5.6 | 11.3 cascade | 0.88 | 0.92 | 1.33/1.36 | 0/0 | 12/13 | - |
| steady-30 | summit | 5807 | 13.1/12.9 | 19.9 kv-router | 1.00 | 0.92 | 1.23/1.16 | 0/0 | 42/40 | 95 |
| steady-50 | estuary | 6183 | 12.6/12.3 | 22.0 kv-router | 0.92 | 0.88 | 1.38/1.37 | 0/0 | 32/30 | - |
| steady-50 | meadow | 3460 | 22.5/22.3 | 26.6 kv-router | 0.95 | 0.92 | 1.00/1.00 | 0/0 | 51/50 | - |
| steady-50 | quarry | 5287 | 7.3/7.1 | 14.6 cascade | 0.89 | 0.91 | 1.41/1.46 | 0/0 | 17/17 | - |
| steady-50 | summit | 6375 | 14.9/15.3 | 23.0 cascade | 0.95 | 0.89 | 1.24/1.18 | 0/0 | 47/46 | - |
| steady-70 | estuary | 5723 | 14.8/14.8 | 26.6 cascade | 0.97 | 0.94 | 1.36/1.36 | 0/0 | 33/33 | - |
| steady-70 | meadow | 4794 | 26.2/25.7 | 28.3 kv-router | 0.98 | 0.98 | 1.00/1.00 | 0/0 | 56/56 | - |
| steady-70 | quarry | 7429 | 8.3/8.5 | 15.7 cascade | 0.92 | 0.90 | 1.42/1.48 | 0/0 | 20/20 | - |
| steady-70 | summit | 4436 | 16.4/17.3 | 24.8 kv-router | 0.96 | 0.88 | 1.24/1.18 | 0/0 | 48/47 | - |
| steady-85 | estuary | 6966 | 16.7/15.6 | 26.1 cascade | 0.85 | 0.73 | 1.30/1.33 | 0/0 | 36/32 | - |
| steady-85 | meadow | 5843 | 28.4/28.0 | 30.2 first-version | 0.98 | 1.00 | 1.00/1.00 | 0/0 | 57/57 | - |
| steady-85 | quarry | 4475 | 9.5/9.6 | 16.0 cascade | 0.91 | 0.92 | 1.39/1.44 | 0/0 | 25/23 | - |
| steady-85 | summit | 5429 | 17.5/19.3 | 25.1 first-version | 1.03 | 1.01 | 1.22/1.17 | 0/0 | 50/51 | - |
| steady-95 | estuary | 7793 | 18.5/16.4 | 27.4 first-version | 0.79 | 0.78 | 1.24/1.31 | 0/0 | 41/38 | - |
| steady-95 | meadow | 3280 | 29.8/29.2 | 31.5 first-version | 0.99 | 1.00 | 1.00/1.00 | 0/0 | 60/60 | - |
| steady-95 | quarry | 5033 | 10.4/10.6 | 18.7 cascade | 0.87 | 0.98 | 1.37/1.43 | 0/0 | 25/25 | - |
| steady-95 | summit | 6110 | 18.6/19.2 | 25.7 chimera-step | 0.98 | 0.94 | 1.18/1.16 | 0/0 | 53/52 | - |
| burst | estuary | 8455 | 21.6/21.1 | 30.2 first-version | 0.89 | 0.92 | 1.22/1.24 | 0/0 | 48/46 | - |
| burst | meadow | 3548 | 29.0/30.1 | 31.3 chimera-step | 1.01 | 1.00 | 1.00/1.00 | 0/0 | 61/62 | - |
| burst | quarry | 5516 | 11.4/11.5 | 22.5 cascade | 0.91 | 0.92 | 1.35/1.38 | 0/0 | 27/25 | - |
| burst | summit | 6593 | 26.5/24.9 | 30.7 kv-router | 0.94 | 0.83 | 1.17/1.14 | 0/0 | 65/64 | - |
| drift | estuary | 5612 | 19.7/19.7 | 29.3 kv-router | 0.94 | 0.86 | 1.29/1.29 | 0/0 | 52/53 | - |
| drift | meadow | 4679 | 29.0/29.2 | 33.8 first-version | 0.95 | 0.98 | 1.00/1.00 | 0/0 | 68/69 | - |
| drift | quarry | 4728 | 10.5/10.3 | 17.5 cascade | 0.93 | 0.94 | 1.35/1.39 | 0/0 | 25/26 | - |
| drift | summit | 5726 | 23.0/23.0 | 32.3 first-version | 0.99 | 0.93 | 1.17/1.12 | 0/0 | 63/61 | - |
| slow | estuary | 5723 | 17.3/16.8 | 26.9 cascade | 0.92 | 0.89 | 1.31/1.31 | 0/0 | 40/38 | - |
| slow | meadow | 4794 | 27.3/27.0 | 30.5 kv-router | 0.99 | 1.04 | 1.00/1.00 | 0/0 | 57/58 | - |
| slow | quarry | 7429 | 9.0/9.5 | 16.1 cascade | 0.93 | 0.90 | 1.39/1.44 | 0/0 | 22/23 | - |
| slow | summit | 4436 | 18.4/18.8 | 25.2 first-version | 0.96 | 0.86 | 1.22/1.17 | 0/0 | 50/50 | - |
| worse | estuary | 5723 | 18.4/18.2 | 31.9 cascade | 0.93 | 0.85 | 1.37/1.38 | 0/0 | 42/41 | 45,80 |
| worse | meadow | 4794 | 44.4/44.4 | 40.8 first-version | 0.98 | 0.97 | 1.00/1.00 | 0/0 | 59/59 | - |
| worse | quarry | 7429 | 12.0/12.3 | 25.4 cascade | 0.87 | 0.85 | 1.46/1.54 | 0/0 | 29/28 | 25,25 |
| worse | summit | 4436 | 18.9/18.6 | 30.7 kv-router | 0.93 | 0.84 | 1.23/1.21 | 0/0 | 56/56 | 15 |
| lost | estuary | 7793 | 19.5/17.4 | 28.0 first-version | 0.79 | 0.79 | 1.24/1.30 | 0/0 | 41/39 | - |
| lost | meadow | 3280 | 32.4/32.0 | 33.8 chimera-step | 1.01 | 0.96 | 1.00/1.00 | 0/0 | 61/61 | - |
| lost | quarry | 5033 | 11.2/11.5 | 20.6 cascade | 0.86 | 0.86 | 1.37/1.43 | 0/0 | 26/26 | - |
| lost | summit | 6110 | 18.9/19.7 | 25.5 chimera-step | 0.98 | 0.93 | 1.18/1.16 | 0/0 | 54/53 | - |
| cold | estuary | 5723 | 16.8/14.8 | 25.1 cascade | 0.86 | 0.85 | 1.39/1.42 | 0/0 | 36/35 | - |
| cold | meadow | 4794 | 25.9/26.1 | 28.2 kv-router | 0.94 | 0.94 | 1.00/1.00 | 0/0 | 56/56 | - |
| cold | quarry | 7429 | 8.5/8.3 | 15.4 cascade | 0.92 | 0.92 | 1.44/1.43 | 0/0 | 21/18 | - |
| cold | summit | 4436 | 18.1/18.3 | 24.4 cascade | 0.91 | 0.78 | 1.29/1.24 | 0/0 | 51/48 | - |
| overload | estuary | 6795 | 36.7/36.9 | 39.7 kv-router | 1.02 | 0.96 | 1.17/1.18 | 0/0 | 65/62 | - |
| overload | meadow | 5697 | 31.9/31.1 | 32.8 kv-router | 0.99 | 0.96 | 1.00/1.00 | 0/0 | 64/65 | - |
| overload | quarry | 8833 | 13.4/13.2 | 25.9 cascade | 0.95 | 0.94 | 1.30/1.31 | 0/0 | 34/32 | - |
| overload | summit | 10575 | 36.0/35.7 | 41.5 kv-router | 1.02 | 0.95 | 1.13/1.10 | 0/0 | 74/72 | - |
| steady-30 | answers-gsm8k-held-out | 6224 | 24.5/32.9 | 32.4 chimera-job | 1.17 | 1.60 | 2.09/1.00 | 0/0 | 40/49 | - |
| steady-30 | answers-mmlu_pro-held-out | 15654 | 42.0/42.0 | 42.4 fixed-split | 1.15 | 1.05 | 1.28/1.00 | 0/0 | 59/60 | - |
| steady-70 | answers-gsm8k-held-out | 7241 | 37.9/40.9 | 40.4 chimera-job | 1.11 | 1.06 | 1.28/1.00 | 0/0 | 57/66 | - |
| steady-70 | answers-mmlu_pro-held-out | 18373 | 51.3/50.7 | 54.0 kv-router | 1.16 | 1.14 | 1.32/1.00 | 0/0 | 79/78 | - |
| worse | answers-gsm8k-held-out | 7241 | 47.4/62.0 | 53.8 chimera-job | 1.06 | 1.24 | 1.16/1.00 | 0/0 | 71/71 | 15,20 |
| worse | answers-mmlu_pro-held-out | 18373 | 57.3/57.8 | 60.8 kv-router | 1.02 | 1.20 | 1.21/1.00 | 0/0 | 85/83 | 15,15 |
| scores-none | estuary | 11473 | 23.9/23.6 | - | 0.89 | 0.87 | 1.00/1.00 | 0/0 | 46/47 | - |
| scores-none | meadow | 9641 | 26.1/25.9 | - | 0.98 | 0.97 | 1.00/1.00 | 0/0 | 57/57 | - |
| scores-50 | estuary | 11473 | 24.9/25.6 | - | 0.85 | 0.76 | 1.20/1.32 | 0/0 | 48/45 | - |
| scores-50 | meadow | 9641 | 26.2/28.5 | - | 0.81 | 0.78 | 1.00/1.23 | 0/0 | 57/57 | - |
| scores-58 | estuary | 11473 | 22.6/23.9 | - | 0.89 | 0.78 | 1.28/1.34 | 0/0 | 46/44 | - |
| scores-58 | meadow | 9641 | 25.8/26.6 | - | 0.85 | 0.82 | 1.06/1.22 | 0/0 | 56/55 | - |
| scores-70 | estuary | 11473 | 20.8/20.1 | - | 0.90 | 0.85 | 1.37/1.34 | 0/0 | 44/41 | - |
| scores-70 | meadow | 9641 | 23.3/24.3 | - | 0.95 | 0.90 | 1.26/1.23 | 0/0 | 53/53 | - |
| steady-70 | tribunal | 6454 | 18.3/33.8 | 28.1 cascade | 0.56 | 0.59 | 1.36/1.23 | 81/33 | 40/58 | - |
| steady-70 | parlour | 15831 | 26.7/33.2 | 30.4 first-version | 0.57 | 0.58 | 1.00/1.00 | 85/42 | 43/49 | - |
| steady-95 | tribunal | 5804 | 27.4/48.5 | 40.5 cascade | 0.55 | 0.71 | 1.22/1.22 | 84/32 | 48/68 | - |
| steady-95 | parlour | 14314 | 29.2/50.2 | 30.5 first-version | 0.28 | 0.28 | 1.00/1.00 | 85/30 | 46/73 | - |
| lasting-overload | estuary | 30944 | 59.0/67.7 | 80.1 kv-router | 0.61 | 0.74 | 1.09/1.10 | 0/0 | 93/83 | - |
| lasting-overload | meadow | 26038 | 61.2/61.3 | 74.0 shortest-queue | 0.31 | 0.69 | 1.00/1.00 | 0/0 | 93/85 | - |
| taught | estuary | 5723 | 15.2/14.3 | - | 0.88 | 0.78 | 1.33/1.35 | 0/0 | 35/33 | - |
| taught | meadow | 4794 | 23.9/25.8 | - | 0.97 | 1.03 | 1.00/1.00 | 0/0 | 53/54 | - |
| taught | quarry | 7429 | 8.4/8.6 | - | 0.78 | 0.76 | 1.28/1.48 | 0/0 | 21/21 | - |
| taught | summit | 4436 | 16.2/17.1 | - | 0.93 | 0.74 | 1.21/1.18 | 0/0 | 52/48 | - |
| speed | estuary | 4881 | 32.6/9.7 | - | 0.31 | 0.28 | 1.14/1.23 | 0/0 | 52/26 | - |
| speed | meadow | 4105 | 29.9/18.6 | - | 0.60 | 0.65 | 1.00/1.00 | 0/0 | 57/44 | - |
| speed | quarry | 6348 | 14.6/4.3 | - | 0.31 | 0.27 | 1.22/1.18 | 0/0 | 40/11 | - |
| speed | summit | 7661 | 29.5/10.6 | - | 0.41 | 0.33 | 1.17/1.14 | 0/0 | 69/38 | - |
| bad-server | estuary | 5777 | 15.9/16.5 | - | 0.94 | 0.91 | 1.37/1.38 | 0/0 | 34/35 | 85 |
| bad-server | meadow | 4803 | 27.9/28.1 | - | 0.98 | 1.00 | 1.00/1.00 | 0/0 | 59/60 | - |
| bad-server | quarry | 7488 | 9.6/10.2 | - | 0.91 | 0.90 | 1.42/1.51 | 0/0 | 23/23 | 15 |
| bad-server | summit | 9001 | 16.4/18.1 | - | 0.94 | 0.91 | 1.25/1.21 | 0/0 | 49/47 | 15 |

## The fourth run

On 0.5.0's router, after the fixes of S56 and J40 to J43. These are the trials of `compare.py --size held-out`, without those of 0.3.0, and took 28
minutes on three shared cores. Nothing was tuned on them. The rivals were not run again, so theirs are the figures of the third run.

The median against the best rival is 0.71 again, with fewer misses in 59 of 60 cases. Against the third run, misses moved by +0.04 points at the median, and by
-1.7 to +1.5. The worst is `taught` in meadow. A worse model in estuary was named on one seed of two, where both had named it. The usual cases make 1.26 requests a step.
`prefer: "speed"` takes 1.21, 1.24, 1.34 and 1.34 of the fastest model's time, with 0.77, 0.76, 0.45 and 0.61 of its wrong jobs.

| case | world | miss %, now/third run | requests | cached % | longest miss % | named after s, by seed |
| --- | --- | --- | --- | --- | --- | --- |
| steady-30 | estuary | 11.3/11.6 | 1.34 | 0 | 30 | - |
| steady-30 | meadow | 18.9/19.0 | 1.00 | 0 | 43 | - |
| steady-30 | quarry | 5.6/5.5 | 1.41 | 0 | 12 | - |
| steady-30 | summit | 12.1/13.1 | 1.25 | 0 | 43 | - |
| steady-50 | estuary | 12.8/12.6 | 1.35 | 0 | 32 | - |
| steady-50 | meadow | 22.2/22.5 | 1.00 | 0 | 50 | - |
| steady-50 | quarry | 7.2/7.3 | 1.48 | 0 | 17 | - |
| steady-50 | summit | 14.1/14.9 | 1.27 | 0 | 45 | - |
| steady-70 | estuary | 15.5/14.8 | 1.34 | 0 | 36 | - |
| steady-70 | meadow | 26.2/26.2 | 1.00 | 0 | 56 | - |
| steady-70 | quarry | 8.9/8.3 | 1.48 | 0 | 24 | - |
| steady-70 | summit | 15.8/16.4 | 1.26 | 0 | 48 | - |
| steady-85 | estuary | 17.6/16.7 | 1.28 | 0 | 36 | - |
| steady-85 | meadow | 28.2/28.4 | 1.00 | 0 | 56 | - |
| steady-85 | quarry | 9.8/9.5 | 1.44 | 0 | 25 | - |
| steady-85 | summit | 18.0/17.5 | 1.23 | 0 | 51 | - |
| steady-95 | estuary | 18.5/18.5 | 1.24 | 0 | 39 | - |
| steady-95 | meadow | 29.8/29.8 | 1.00 | 0 | 61 | - |
| steady-95 | quarry | 10.7/10.4 | 1.41 | 0 | 27 | - |
| steady-95 | summit | 18.7/18.6 | 1.19 | 0 | 53 | - |
| burst | estuary | 21.6/21.6 | 1.21 | 0 | 48 | - |
| burst | meadow | 28.9/29.0 | 1.00 | 0 | 61 | - |
| burst | quarry | 11.6/11.4 | 1.38 | 0 | 26 | - |
| burst | summit | 25.6/26.5 | 1.18 | 0 | 65 | - |
| drift | estuary | 19.7/19.7 | 1.27 | 0 | 52 | - |
| drift | meadow | 29.2/29.0 | 1.00 | 0 | 69 | - |
| drift | quarry | 10.7/10.5 | 1.40 | 0 | 27 | - |
| drift | summit | 22.4/23.0 | 1.19 | 0 | 62 | - |
| slow | estuary | 17.5/17.3 | 1.29 | 0 | 40 | - |
| slow | meadow | 27.1/27.3 | 1.00 | 0 | 57 | - |
| slow | quarry | 9.5/9.0 | 1.44 | 0 | 24 | - |
| slow | summit | 17.9/18.4 | 1.23 | 0 | 51 | - |
| worse | estuary | 19.4/18.4 | 1.35 | 0 | 40 | 95,- |
| worse | meadow | 44.4/44.4 | 1.00 | 0 | 59 | - |
| worse | quarry | 12.5/12.0 | 1.56 | 0 | 31 | 25,30 |
| worse | summit | 18.8/18.9 | 1.26 | 0 | 57 | 15 |
| lost | estuary | 19.9/19.5 | 1.23 | 0 | 41 | - |
| lost | meadow | 32.2/32.4 | 1.00 | 0 | 61 | - |
| lost | quarry | 11.3/11.2 | 1.42 | 0 | 27 | - |
| lost | summit | 18.9/18.9 | 1.19 | 0 | 55 | - |
| cold | estuary | 16.7/16.8 | 1.40 | 0 | 36 | - |
| cold | meadow | 26.0/25.9 | 1.00 | 0 | 56 | - |
| cold | quarry | 8.4/8.5 | 1.44 | 0 | 20 | - |
| cold | summit | 18.7/18.1 | 1.29 | 0 | 50 | - |
| overload | estuary | 36.3/36.7 | 1.15 | 0 | 64 | - |
| overload | meadow | 31.0/31.9 | 1.00 | 0 | 64 | - |
| overload | quarry | 13.5/13.4 | 1.32 | 0 | 33 | - |
| overload | summit | 35.0/36.0 | 1.13 | 0 | 73 | - |
| steady-30 | answers-gsm8k-held-out | 25.0/24.5 | 2.03 | 0 | 42 | - |
| steady-30 | answers-mmlu_pro-held-out | 42.3/42.0 | 1.24 | 0 | 58 | - |
| steady-70 | answers-gsm8k-held-out | 37.5/37.9 | 1.29 | 0 | 55 | - |
| steady-70 | answers-mmlu_pro-held-out | 52.0/51.3 | 1.43 | 0 | 80 | - |
| worse | answers-gsm8k-held-out | 48.5/47.4 | 1.17 | 0 | 74 | 15,30 |
| worse | answers-mmlu_pro-held-out | 58.0/57.3 | 1.23 | 0 | 86 | 15,10 |
| scores-none | estuary | 24.3/23.9 | 1.00 | 0 | 46 | - |
| scores-none | meadow | 26.1/26.1 | 1.00 | 0 | 56 | - |
| scores-50 | estuary | 24.7/24.9 | 1.36 | 0 | 48 | - |
| scores-50 | meadow | 26.1/26.2 | 1.00 | 0 | 57 | - |
| scores-58 | estuary | 23.4/22.6 | 1.38 | 0 | 46 | - |
| scores-58 | meadow | 26.0/25.8 | 1.00 | 0 | 57 | - |
| scores-70 | estuary | 20.5/20.8 | 1.40 | 0 | 43 | - |
| scores-70 | meadow | 23.4/23.3 | 1.27 | 0 | 53 | - |
| steady-70 | tribunal | 18.1/18.3 | 1.35 | 81 | 40 | - |
| steady-70 | parlour | 26.6/26.7 | 1.00 | 85 | 44 | - |
| steady-95 | tribunal | 27.0/27.4 | 1.20 | 84 | 45 | - |
| steady-95 | parlour | 29.1/29.2 | 1.00 | 85 | 46 | - |
| lasting-overload | estuary | 59.5/59.0 | 1.08 | 0 | 93 | - |
| lasting-overload | meadow | 61.7/61.2 | 1.00 | 0 | 93 | - |
| taught | estuary | 15.4/15.2 | 1.30 | 0 | 37 | - |
| taught | meadow | 25.4/23.9 | 1.00 | 0 | 54 | - |
| taught | quarry | 8.7/8.4 | 1.28 | 0 | 21 | - |
| taught | summit | 16.1/16.2 | 1.22 | 0 | 52 | - |
| speed | estuary | 32.5/32.6 | 1.15 | 0 | 52 | - |
| speed | meadow | 30.0/29.9 | 1.00 | 0 | 56 | - |
| speed | quarry | 14.6/14.6 | 1.24 | 0 | 41 | - |
| speed | summit | 27.8/29.5 | 1.16 | 0 | 68 | - |
| bad-server | estuary | 16.4/15.9 | 1.35 | 0 | 35 | 90 |
| bad-server | meadow | 27.9/27.9 | 1.00 | 0 | 59 | - |
| bad-server | quarry | 9.7/9.6 | 1.47 | 0 | 25 | 15 |
| bad-server | summit | 16.7/16.4 | 1.27 | 0 | 50 | 15 |
