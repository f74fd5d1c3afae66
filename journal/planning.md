# Forecasting a pool's misses, and the autoscaler's metric

## The problem

The large model was 97 to 100% busy at every load from 6 to 20 jobs a second, so no figure said what to buy. The target was a forecast
within 2 points of the miss rate over ten resizings, and the best server named in nine.

The limit is the sample. A 20% miss rate from 1,200 jobs has a standard error of 1.2 points. Near capacity, the 3% error in the
mean length of long-tailed jobs adds as much again. With no labels, nothing shows how often a pool is right.

## The design

| question | chosen | not chosen, and not built |
| --- | --- | --- |
| What makes the forecast | The real router on a virtual clock, through `routing/interface.py` alone, corrected by its error on the present pool | A fluid model of prices. It would be far quicker, but would copy rules that keep changing. |
| Where the sample comes from | The lists and records that clients read. It costs nothing until asked for, survives restarts, and has the labels. | A reservoir in each executor |
| The engine | A small one of its own | The routing benchmark's, which needs a simulated world's truth. The scheduler may not import that. |
| The metric | The work of first attempts, in the operator's mix | The best mix. With no costs known, the large model would replace all others. |

Each attempt now records its mean batch size. With that, a model's time for a token on a full server was fitted within 3% in all 16 tuning cases that were looked at.

## What each change gained

These are tuning cases of `benchmarks/planning/accuracy.py`, one run each. Most had five minutes of traffic. The router changed between some runs.

| change | before | after |
| --- | --- | --- |
| An unfinished job's steps are drawn one by one, from any job that has done that step, with the first weighted by length. Before, one finished job gave them all. | Work per job was 23% too low to 1% too high, in 8 cases | 3% too low to 17% too high |
| That weighting only for as many jobs as there are slots, since the others are queued | As above | 6% too low to 4% too high |
| A replay lasts four deadlines, and not just one repeat of the traffic | Case 8, with deadlines of 262 s: 17.5 points too low | 8.2 too high |
| `next_server` scales a price's premium by how far the router's beliefs come true, and by diminishing returns | Large model, cases 14, 15 and 0: 623, 707 and 231 an hour | 281, 230 and 55. The noisy truth was 211, 66 and 1. |
| In an overload, a third replay at a lower load scales the prices | Case 24: 504, 673 and 643 | 1171, 1672 and 1592, against 1287, 1159 and 967 |
| Refused jobs are taken to be like those that the replay refuses, with two small changes beside it | Case 2: 3.3 too high | 4.9 too high, and 0.5 after all the other changes. Its own gain was never shown. It stays because the router's refused jobs were about 45% longer than its accepted ones. |
| Jobs are read side by side at a fixed pace, and not in turn with equal rests | 1,100 of 3,350 jobs in 15 s | All of them |

Wrong guesses:

- A difference between two replays seemed the natural `next_server`. At 36,000 steps, doubling the large model's two servers gave 0.1 points *more* misses, which is noise. So small changes are scaled from one of 15%, and `next_server` comes from prices.
- Without labels the estimate was 3.5 points too high on Quillmark, which looked like a bias. Over 15 tuning worlds the mean error was 0.5 and the range −17 to +20. Two other sets of priors did no better.
- The benchmark first measured from 100 s after a cold start. With long deadlines, an empty queue then hid much of an overload. It now waits for two deadlines. That was changed before any fresh case ran.

## Fresh cases

Every job is labelled. These ran before the third replay was added, which changes neither a miss rate nor the order of `next_server`.

| case | world | servers | load | now | planned | true | refused, planned / true | mean s, planned / true | one more saves, planned | true | CPU s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1000 | random-1000 | [10, 2] to [5, 1] | 1.5 | 37.1% | 54.2% | 52.6% | 2.4% / 1.6% | 64 / 52 | [341, 1500] | [412, 1539] | 33 |
| 1001 | random-1001 | [12, 6, 2] to [18, 12, 2] | 1.5 | 27.5% | 29.2% | 30.0% | 0.0% / 0.0% | 51 / 63 | [254, 225, 474] | [288, 102, 664] | 43 |
| 1002 | quillmark | [7, 4, 1] to [7, 4, 2] | 1.5 | 9.0% | 9.3% | 9.2% | 0.0% / 0.0% | 29 / 29 | [17, 96, 169] | [0, 24, 44] | 20 |
| 1003 | random-1003 | [8, 4, 2, 1] to [8, 4, 3, 1] | 0.5 | 20.9% | 19.1% | 16.4% | 0.0% / 0.0% | 41 / 43 | [0, 2, 6, 33] | [12, -17, 10, 7] | 31 |
| 1004 | random-1004-unscored | [4, 3, 2, 2, 1] to [4, 6, 2, 4, 1] | 0.5 | 8.1% | 5.5% | 5.3% | 0.0% / 0.0% | 26 / 24 | [0, 0, 0, 2, 55] | [5, -7, 5, 29, 116] | 27 |
| 1005 | quillmark | [6, 3, 1] to [6, 4, 1] | 1.0 | 14.6% | 13.2% | 15.0% | 0.0% / 0.1% | 39 / 52 | [370, 424, 578] | [768, 774, 768] | 36 |
| 1006 | random-1006 | [9, 4, 2] to [14, 4, 2] | 2.0 | 11.2% | 14.0% | 16.2% | 0.0% / 0.0% | 27 / 22 | [82, 376, 556] | [158, 503, 950] | 34 |
| 1007 | random-1007 | [12, 5, 2] to [6, 2, 1] | 1.5 | 8.0% | 22.9% | 23.0% | 11.7% / 11.4% | 106 / 116 | [872, 572, 764] | [5997, 4712, 2916] | 45 |
| 1008 | quillmark | [6, 3, 1] to [6, 3, 1] | 1.5 | 9.0% | 9.8% | 10.0% | 0.0% / 0.0% | 28 / 28 | [18, 142, 221] | [74, 86, 184] | 21 |
| 1009 | random-1009-unscored | [5, 3, 2, 1] to [5, 3, 4, 1] | 1.0 | 35.3% | 34.0% | 33.2% | 0.0% / 0.0% | 34 / 34 | [2, 2, 30, 73] | [-44, -56, -51, -75] | 21 |

**Both targets are missed.** Eight are within 2 points, with a mean error of 1.1. Expecting no change gives three, and 4.9. The best server is named in seven.
In the other three, the named one is at most 31 misses an hour behind, which is about the truth's own noise: case 1009 has every further server costing 44 or more.

With no labels at all, four of the same ten are within 2 points. The mean error is 5.3, and the worst 23.

One further case had 600 servers, 75 s of traffic and half the jobs labelled. For 300, 150 and 80 servers at 1.5 times the load, the plan went from 7.1% to 10.2%, and 12.8% then occurred.
Lateness was right, at 3.7% against 3.4%, so the error is in the wrong answers. Its cause was not found.

On real processes, with Quillmark at four times its speed and 130 s of traffic (`real_cluster.py`):

| servers | load | labels | now, planned / graded | forecast | then |
| --- | --- | --- | --- | --- | --- |
| 6, 3, 1 | 2 | all | 10.3 / 11.7% | 17.7% | 18.8% |
| 2, 1, 1 to 4, 3, 2, on two partitions | 1 | all | 24.9 / 26.9% | 11.3% | 10.6% |
| 6, 3, 1 to 3, 2, 1 | 1.2 | none | 14.7 / 11.2% | 23.1% | 18.8% |

## Cost

| | |
| --- | --- |
| Counting a step's demand, the only steady cost beside its batch size | 0.6 µs |
| Sampling 3,060 jobs from one real node with two partitions, 600 servers and 40 jobs a second | 3.5 s and 2.3 MB. The node used 0.95 cores against 0.79, and the median acknowledgement was 16 ms against 18. |
| The same node at 120 jobs a second, starved of CPU, before the pace was fixed | 192 jobs in 18 s |
| The replays for 600 servers at 400 jobs a second (`large_pools.py`) | 17 s |
| The same sample standing for 6,000 servers | 24 s, on busier cores. |
| The whole command on a real cluster of 6,000 servers at 5,013 jobs a second, through a runner | 45 s, with no effect on acknowledgements. With no labels it put `now` at 18.3%, where such runs are graded at 13.0%. |

## The metric

`closed_loop.py` obeys every reading at once, at 5, 15 and 2.5 jobs a second for 12 minutes each.

| demand | after the load tripled, with servers that start at once |
| --- | --- |
| The higher of five minutes' mean and 0.85 of one minute's, filling 60% of the slots | 285 s to settle. A full pool read as barely over the band. |
| One minute's if that is a quarter higher, filling 55% | 135 s, and a step back as it switched means. Each process chose for itself, so work that moved would have counted twice. |
| The highest mean of the last one to five minutes, taken after the sum over processes (chosen) | 150 s, and one step back once the backlog had left the means |

At a steady load it made one change in 12 minutes, while the large model was 95% busy. After the fall it came down without a reversal.
Without weights the mix drifted from 6:3:1 to 1:1:1, which is why `scale_weight` exists.

Demand is counted as steps end, so a backlog shows late. With servers that take up to four minutes to start, it overshot by a third and wavered by up to three servers on the way.
Scaling only the large model took over 12 minutes. For a model that is not scaled, the figure can alternate between two numbers. Counting work as it is offered should mend the first two.

## The final measurement's method

This was written down before any of its results was seen. Each is run once, by `benchmarks/planning/accuracy.py`, with the router of `c6a1520c`.

- Cases 2000 to 2009, with every job labelled. The truth is the mean of four streams of jobs. The best server is the one with the fewest misses in that mean, and a near-tie counts as wrong.
- The same cases with no labels, and two streams: `--labelled 0 --no-gains --repeats 2`.
- Cases 2010 to 2015 as sessions and graphs, with labels and two streams: `--first 2010 --cases 6 --other-forms --no-gains --repeats 2`.
