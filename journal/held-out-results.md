# The router on the second held-out worlds

`compare.py --size held-out`, with 0.3.0's router in the same engine on the same jobs. It was run twice.
After the first run the default [value of time](value-of-time.md) was lowered, on the evidence of the tuning
worlds. Nothing else was changed for these worlds.

| Case | Aim, as a ratio to 0.3.0 unless it says otherwise | First run | Final | |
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

## Every row of the final run

Pairs are new and 0.3.0. Times are ratios on the jobs that both complete. Rivals were not tuned for the
cases of scores, labels, speed and a bad server.

| case | world | jobs | miss % | best rival | mean | p99 | requests | cached % | longest miss % | CPU µs | named after s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| steady-70 | tribunal | 6454 | 18.5/33.8 | 28.3 cascade | 0.57 | 0.57 | 1.40/1.23 | 83/33 | 45/58 | 563/363 | - |
| steady-70 | parlour | 15831 | 26.4/33.2 | 30.4 first-version | 0.59 | 0.61 | 1.00/1.00 | 85/42 | 44/49 | 391/260 | - |
| steady-95 | tribunal | 5804 | 21.9/48.5 | 40.5 cascade | 0.69 | 0.78 | 1.34/1.22 | 85/32 | 44/68 | 428/339 | - |
| steady-95 | parlour | 14314 | 29.2/50.2 | 30.5 first-version | 0.28 | 0.29 | 1.00/1.00 | 85/30 | 47/73 | 323/345 | - |
| bad-server | estuary | 5777 | 15.6/16.5 | - | 0.94 | 0.82 | 1.37/1.38 | 0/0 | 38/35 | 554/427 | 75 |
| bad-server | meadow | 4803 | 27.9/28.1 | - | 1.00 | 1.00 | 1.00/1.00 | 0/0 | 59/60 | 270/191 | - |
| bad-server | quarry | 7488 | 10.7/10.2 | - | 0.92 | 0.76 | 1.55/1.51 | 0/0 | 29/23 | 373/237 | 15 |
| bad-server | summit | 9001 | 16.2/18.1 | - | 0.97 | 0.78 | 1.28/1.21 | 0/0 | 52/47 | 406/351 | 15 |
| steady-30 | estuary | 4975 | 11.0/10.9 | 18.3 cascade | 0.97 | 0.89 | 1.34/1.31 | 0/0 | 32/28 | 529/349 | - |
| steady-30 | meadow | 4222 | 18.9/19.0 | 22.3 fixed-split | 0.97 | 0.98 | 1.00/1.00 | 0/0 | 43/44 | 228/145 | - |
| steady-30 | quarry | 6380 | 6.3/5.6 | 11.3 cascade | 0.85 | 0.72 | 1.44/1.36 | 0/0 | 20/13 | 365/254 | - |
| steady-30 | summit | 5807 | 12.4/12.9 | 19.9 kv-router | 1.02 | 0.81 | 1.26/1.16 | 0/0 | 44/40 | 433/276 | - |
| steady-50 | estuary | 6183 | 12.1/12.3 | 22.0 kv-router | 0.97 | 0.88 | 1.37/1.37 | 0/0 | 33/30 | 596/358 | - |
| steady-50 | meadow | 3460 | 22.3/22.3 | 26.7 kv-router | 1.00 | 0.98 | 1.00/1.00 | 0/0 | 51/50 | 256/157 | - |
| steady-50 | quarry | 5287 | 8.2/7.1 | 14.6 cascade | 0.88 | 0.70 | 1.53/1.46 | 0/0 | 25/17 | 372/258 | - |
| steady-50 | summit | 6375 | 14.2/15.3 | 23.0 cascade | 0.97 | 0.77 | 1.28/1.18 | 0/0 | 49/46 | 393/292 | - |
| steady-70 | estuary | 5723 | 14.6/14.8 | 26.8 cascade | 0.99 | 0.87 | 1.36/1.36 | 0/0 | 37/33 | 523/321 | - |
| steady-70 | meadow | 4794 | 25.8/25.7 | 28.3 kv-router | 1.00 | 1.00 | 1.00/1.00 | 0/0 | 56/56 | 239/152 | - |
| steady-70 | quarry | 7429 | 10.2/8.5 | 15.7 cascade | 0.90 | 0.69 | 1.52/1.48 | 0/0 | 30/20 | 385/302 | - |
| steady-70 | summit | 4436 | 17.0/17.3 | 24.8 kv-router | 0.98 | 0.79 | 1.28/1.18 | 0/0 | 52/47 | 366/284 | - |
| steady-85 | estuary | 6966 | 15.3/15.6 | 26.1 cascade | 0.97 | 0.93 | 1.34/1.33 | 0/0 | 36/32 | 526/344 | - |
| steady-85 | meadow | 5843 | 28.2/28.0 | 30.2 first-version | 1.00 | 1.01 | 1.00/1.00 | 0/0 | 56/57 | 227/192 | - |
| steady-85 | quarry | 4475 | 11.0/9.6 | 16.0 cascade | 0.94 | 0.75 | 1.51/1.44 | 0/0 | 30/23 | 343/236 | - |
| steady-85 | summit | 5429 | 17.9/19.3 | 26.5 first-version | 1.05 | 0.91 | 1.25/1.17 | 0/0 | 56/51 | 357/312 | - |
| steady-95 | estuary | 7793 | 16.1/16.4 | 27.6 first-version | 1.00 | 0.94 | 1.32/1.31 | 0/0 | 41/38 | 464/347 | - |
| steady-95 | meadow | 3280 | 29.5/29.2 | 31.5 first-version | 1.00 | 1.00 | 1.00/1.00 | 0/0 | 61/60 | 209/156 | - |
| steady-95 | quarry | 5033 | 11.6/10.6 | 19.2 cascade | 0.96 | 0.79 | 1.48/1.43 | 0/0 | 28/25 | 354/263 | - |
| steady-95 | summit | 6110 | 17.9/19.2 | 25.7 chimera-step | 1.05 | 0.96 | 1.23/1.16 | 0/0 | 55/52 | 508/254 | - |
| cold | estuary | 5723 | 15.6/14.8 | 25.1 cascade | 0.91 | 0.84 | 1.40/1.42 | 0/0 | 39/35 | 582/456 | - |
| cold | meadow | 4794 | 25.5/26.1 | 28.3 kv-router | 0.99 | 0.96 | 1.00/1.00 | 0/0 | 56/56 | 207/175 | - |
| cold | quarry | 7429 | 9.4/8.3 | 15.4 cascade | 0.91 | 0.76 | 1.44/1.43 | 0/0 | 27/18 | 312/259 | - |
| cold | summit | 4436 | 17.7/18.3 | 24.4 cascade | 0.97 | 0.85 | 1.28/1.24 | 0/0 | 50/48 | 470/328 | - |
| taught | estuary | 5723 | 14.8/14.3 | - | 0.91 | 0.81 | 1.33/1.35 | 0/0 | 38/33 | 528/395 | - |
| taught | meadow | 4794 | 23.8/25.8 | - | 1.01 | 1.06 | 1.00/1.00 | 0/0 | 53/54 | 252/167 | - |
| taught | quarry | 7429 | 9.0/8.6 | - | 0.75 | 0.69 | 1.24/1.48 | 0/0 | 24/21 | 307/244 | - |
| taught | summit | 4436 | 17.3/17.1 | - | 0.92 | 0.77 | 1.21/1.18 | 0/0 | 52/48 | 327/258 | - |
| scores-none | estuary | 11473 | 23.5/23.6 | - | 0.97 | 0.95 | 1.00/1.00 | 0/0 | 46/47 | 330/239 | - |
| scores-none | meadow | 9641 | 25.9/25.9 | - | 1.00 | 1.01 | 1.00/1.00 | 0/0 | 57/57 | 250/174 | - |
| scores-50 | estuary | 11473 | 25.5/25.6 | - | 0.94 | 0.85 | 1.24/1.32 | 0/0 | 47/45 | 547/323 | - |
| scores-50 | meadow | 9641 | 26.0/28.5 | - | 0.83 | 0.79 | 1.00/1.23 | 0/0 | 57/57 | 288/254 | - |
| scores-58 | estuary | 11473 | 23.8/23.9 | - | 0.95 | 0.87 | 1.24/1.34 | 0/0 | 47/44 | 553/426 | 30 |
| scores-58 | meadow | 9641 | 26.1/26.6 | - | 0.84 | 0.79 | 1.00/1.22 | 0/0 | 57/55 | 261/276 | - |
| scores-70 | estuary | 11473 | 20.4/20.1 | - | 0.96 | 0.90 | 1.37/1.34 | 0/0 | 42/41 | 541/425 | - |
| scores-70 | meadow | 9641 | 23.8/24.3 | - | 1.01 | 0.93 | 1.26/1.23 | 0/0 | 54/53 | 343/228 | - |
| burst | estuary | 8455 | 21.0/21.1 | 30.2 first-version | 1.00 | 0.98 | 1.25/1.24 | 0/0 | 49/46 | 385/366 | - |
| burst | meadow | 3548 | 29.8/30.1 | 31.3 chimera-step | 0.99 | 0.99 | 1.00/1.00 | 0/0 | 62/62 | 188/140 | - |
| burst | quarry | 5516 | 12.7/11.5 | 22.8 cascade | 0.96 | 0.86 | 1.43/1.38 | 0/0 | 32/25 | 299/252 | - |
| burst | summit | 6593 | 23.3/24.9 | 30.7 kv-router | 1.01 | 0.90 | 1.22/1.14 | 0/0 | 68/64 | 481/252 | - |
| drift | estuary | 5612 | 19.3/19.7 | 29.6 kv-router | 0.99 | 0.89 | 1.30/1.29 | 0/0 | 53/53 | 482/411 | - |
| drift | meadow | 4679 | 29.1/29.2 | 33.9 first-version | 1.00 | 0.98 | 1.00/1.00 | 0/0 | 68/69 | 210/204 | - |
| drift | quarry | 4728 | 11.7/10.3 | 17.5 cascade | 0.95 | 0.81 | 1.47/1.39 | 0/0 | 33/26 | 316/264 | - |
| drift | summit | 5726 | 23.0/23.0 | 33.0 first-version | 1.00 | 0.83 | 1.20/1.12 | 0/0 | 64/61 | 359/233 | - |
| slow | estuary | 5723 | 16.2/16.8 | 27.6 cascade | 0.97 | 0.89 | 1.32/1.31 | 0/0 | 42/38 | 468/437 | - |
| slow | meadow | 4794 | 27.2/27.0 | 30.6 kv-router | 1.01 | 0.98 | 1.00/1.00 | 0/0 | 58/58 | 218/226 | - |
| slow | quarry | 7429 | 11.0/9.5 | 16.1 cascade | 0.94 | 0.74 | 1.50/1.44 | 0/0 | 32/23 | 313/259 | - |
| slow | summit | 4436 | 17.9/18.8 | 26.3 chimera-step | 0.99 | 0.82 | 1.26/1.17 | 0/0 | 56/50 | 315/273 | - |
| worse | estuary | 5723 | 18.4/18.2 | 32.8 cascade | 0.93 | 0.88 | 1.35/1.38 | 0/0 | 45/41 | 405/412 | 45,30 |
| worse | meadow | 4794 | 44.5/44.4 | 40.9 first-version | 1.00 | 1.01 | 1.00/1.00 | 0/0 | 58/59 | 214/192 | - |
| worse | quarry | 7429 | 14.7/12.3 | 25.4 cascade | 0.85 | 0.70 | 1.57/1.54 | 0/0 | 37/28 | 328/258 | 10 |
| worse | summit | 4436 | 18.2/18.6 | 30.7 kv-router | 0.97 | 0.80 | 1.27/1.21 | 0/0 | 60/56 | 360/340 | - |
| lost | estuary | 7793 | 17.2/17.4 | 28.5 first-version | 1.00 | 0.97 | 1.31/1.30 | 0/0 | 41/39 | 424/278 | - |
| lost | meadow | 3280 | 32.2/32.0 | 33.8 chimera-step | 1.00 | 0.99 | 1.00/1.00 | 0/0 | 61/61 | 206/151 | - |
| lost | quarry | 5033 | 12.9/11.5 | 20.7 cascade | 0.94 | 0.81 | 1.47/1.43 | 0/0 | 30/26 | 345/232 | - |
| lost | summit | 6110 | 18.3/19.7 | 25.9 chimera-step | 1.05 | 0.95 | 1.23/1.16 | 0/0 | 57/53 | 326/275 | - |
| steady-30 | answers-gsm8k-held-out | 6224 | 24.2/32.9 | 32.4 fixed-split | 1.26 | 1.65 | 1.89/1.00 | 0/0 | 41/49 | 963/244 | - |
| steady-30 | answers-mmlu_pro-held-out | 15654 | 41.4/42.0 | 42.4 fixed-split | 1.15 | 1.09 | 1.26/1.00 | 0/0 | 60/60 | 483/279 | - |
| steady-70 | answers-gsm8k-held-out | 7241 | 37.5/40.9 | 40.4 chimera-job | 1.13 | 1.19 | 1.26/1.00 | 0/0 | 59/66 | 466/194 | - |
| steady-70 | answers-mmlu_pro-held-out | 18373 | 50.3/50.7 | 54.0 kv-router | 1.08 | 1.02 | 1.17/1.00 | 0/0 | 77/78 | 378/260 | - |
| worse | answers-gsm8k-held-out | 7241 | 48.9/62.0 | 54.0 chimera-job | 1.12 | 1.30 | 1.18/1.00 | 0/0 | 74/71 | 501/219 | 30,35 |
| worse | answers-mmlu_pro-held-out | 18373 | 57.2/57.8 | 60.9 kv-router | 1.17 | 1.13 | 1.31/1.00 | 0/0 | 81/83 | 542/243 | - |
| lasting-overload | estuary | 30944 | 60.3/67.7 | 80.1 kv-router | 0.66 | 0.71 | 1.09/1.10 | 0/0 | 92/83 | 650/587 | - |
| lasting-overload | meadow | 26038 | 61.6/61.3 | 74.0 shortest-queue | 0.47 | 0.94 | 1.00/1.00 | 0/0 | 92/85 | 300/272 | - |
| overload | estuary | 6795 | 37.3/36.9 | 39.7 kv-router | 0.99 | 0.94 | 1.20/1.18 | 0/0 | 65/62 | 372/275 | - |
| overload | meadow | 5697 | 31.0/31.1 | 32.8 kv-router | 1.00 | 0.99 | 1.00/1.00 | 0/0 | 65/65 | 187/137 | - |
| overload | quarry | 8833 | 15.4/13.2 | 26.1 cascade | 0.98 | 0.90 | 1.33/1.31 | 0/0 | 35/32 | 351/231 | - |
| overload | summit | 10575 | 36.0/35.7 | 41.5 kv-router | 0.99 | 0.90 | 1.16/1.10 | 0/0 | 75/72 | 321/227 | - |
| speed | estuary | 4881 | 32.3/9.7 | - | 0.31 | 0.28 | 1.15/1.23 | 0/0 | 53/26 | 395/290 | - |
| speed | meadow | 4105 | 28.4/18.6 | - | 0.62 | 0.66 | 1.00/1.00 | 0/0 | 56/44 | 220/149 | - |
| speed | quarry | 6348 | 16.7/4.3 | - | 0.31 | 0.27 | 1.21/1.18 | 0/0 | 42/11 | 245/251 | - |
| speed | summit | 7661 | 29.1/10.6 | - | 0.40 | 0.32 | 1.16/1.14 | 0/0 | 71/38 | 293/243 | - |
