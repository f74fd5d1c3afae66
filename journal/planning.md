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
Lateness was right, at 3.7% against 3.4%, so the error is in the wrong answers. Its cause is under [Biases](#biases).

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
Scaling only the large model took over 12 minutes. For a model that is not scaled, the figure can alternate between two numbers.

So demand is now scaled by the change in the steps that are left. In one run of a prototype, with those slow starts, the peak was 24 servers and it settled at 22. Scaling by tokens peaked at 26.
The old rule's run, with longer phases, had peaked at 34 and ended at 25. Scaling one model alone was not measured again.

## Biases

Cases 1000 to 1009 then became tuning cases, with 10 to 19. Of those 20, 15 were within 2 points, with a bias of −0.4. Two runs of the truth differed by 0.2 to 2.4 points.
Three seeds of a replay spread over 0.2 points in case 1005, and 1.5 in the overloaded case 1007.

| change | before | after |
| --- | --- | --- |
| A job with no label is taken to be like the labelled ones of its length. Unfinished jobs are the longer and harder ones. | Two samples of 75 s gave 5.6 and 8.6% wrong, against 8.3 and 10.7% once all had ended | 7.8 and 11.6%. Weighing labels by their chance of being seen gave 6.1 and 11.4%. |
| A running job past its deadline is late. A replay had guessed those, but its own late jobs end once its arrivals stop. | Late in cases 13, 18 and 1005: 5.9, 9.2 and 3.5%, against 10.7, 13.8 and 5.6% | 8.6, 12.9 and 5.9%, measured with the rows above and below |
| Labels also fit the chances that a step spoils or mends a job | In 17 cases, the log of the gap between the weakest and strongest model was 0.17 too low, and 0.32 off in the mean | 0.06 and 0.26 |
| An overload's gain beyond its prices goes by each server's steps a second | Case 1007: 1804, 1630 and 2813, against 3983, 756 and 1522 | 2078, 1305 and 1819 |

Fitting the step's noise too (0.04 and 0.25) was not worth its lines, and two other values of the job's noise did no better. Case 1007's error grew from −1.7 to −3.2.
The 600-server forecast rose from 10.2 to 11.8%. Its truth of 12.8% is from an earlier router, and was not run again.

## The final measurement's method

This was written down before any of its results was seen. Each is run once, by `benchmarks/planning/accuracy.py`, with the router of `c6a1520c`.

- Cases 2000 to 2009, with every job labelled. The truth is the mean of four streams of jobs. The best server is the one with the fewest misses in that mean, and a near-tie counts as wrong.
- The same cases with no labels, and two streams: `--labelled 0 --no-gains --repeats 2`.
- Cases 2010 to 2015 as sessions and graphs, with labels and two streams: `--first 2010 --cases 6 --other-forms --no-gains --repeats 2`.

## The final measurement

**Both targets are missed.** Seven are within 2 points, with a mean error of 1.7, and the best server is named in seven. The earlier planner was not run on these cases.
Rates are in percent, and ± is a standard error.

| case | world | servers | load | now | planned | true | late or refused, planned / true | mean s, planned / true | CPU s | one more saves, planned | true | the named one's loss |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 2000 | random-2000 chains | [6, 3, 1] to [12, 3, 2] | 1.0 | 32.8 | 30.6 | 23.4 ± 0.5 | 0.0 / 0.0 | 19 / 29 | 30 | [4, 305, 509] | [44, 83, 334] | best |
| 2001 | quillmark chains | [6, 3, 1] to [12, 4, 1] | 0.5 | 18.1 | 12.2 | 9.8 ± 0.2 | 2.9 / 1.7 | 25 / 28 | 26 | [12, 73, 201] | [-22, 5, 54] | best |
| 2002 | random-2002 chains | [7, 5, 4, 3, 2] to [4, 8, 4, 4, 1] | 0.5 | 11.9 | 10.5 | 10.6 ± 0.3 | 0.0 / 0.0 | 38 / 39 | 30 | [0, 2, 2, 41, 44] | [-7, -14, -10, -14, 2] | best |
| 2003 | random-2003 chains | [8, 6, 4, 2] to [8, 6, 4, 1] | 1.0 | 15.2 | 15.0 | 18.3 ± 0.2 | 0.0 / 0.1 | 64 / 80 | 47 | [120, 176, 178, 106] | [-141, 181, 171, 375] | 205 ± 24 |
| 2004 | quillmark chains | [12, 6, 2] to [12, 12, 1] | 2.0 | 10.1 | 11.7 | 12.3 ± 0.2 | 2.7 / 2.9 | 27 / 28 | 23 | [214, 255, 1070] | [142, 174, 345] | best |
| 2005 | random-2005 chains | [12, 6, 2] to [18, 9, 3] | 0.5 | 5.4 | 3.5 | 4.4 ± 0.1 | 0.0 / 0.1 | 18 / 22 | 19 | [0, 2, 47] | [2, -6, -8] | 10 ± 7 |
| 2006 | random-2006 chains | [7, 4, 1] to [14, 6, 2] | 0.7 | 30.5 | 25.0 | 25.3 ± 0.2 | 0.1 / 0.0 | 56 / 67 | 23 | [1, 54, 120] | [2, 48, 56] | best |
| 2007 | quillmark chains | [6, 3, 1] to [9, 3, 2] | 1.5 | 18.1 | 20.1 | 19.4 ± 0.2 | 10.3 / 10.1 | 48 / 65 | 47 | [1733, 1644, 1320] | [1453, 1414, 1287] | best |
| 2008 | random-2008 chains | [12, 6, 2] to [12, 3, 3] | 1.0 | 47.6 | 48.7 | 48.4 ± 0.6 | 4.0 / 3.8 | 65 / 67 | 50 | [65, 167, 224] | [149, 178, 163] | 15 ± 47 |
| 2009 | random-2009-unscored chains | [7, 3, 2] to [14, 2, 3] | 1.5 | 8.8 | 10.2 | 8.7 ± 0.2 | 1.8 / 1.5 | 96 / 75 | 21 | [8, 89, 157] | [2, 42, 99] | best |

Late and refused jobs are within 1.2 points in all ten, so the error that is left is in rightness. One untested guess for case 2000: its truth is 14 points better with labels than without,
so the router may still have been learning during the sample, and a replay gives it no labels.

With no labels, two are within 2 points, and the mean error is 12.5:

| case | world | servers | load | now | planned | true | late or refused, planned / true | mean s, planned / true | CPU s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 2000 | random-2000 chains | [6, 3, 1] to [12, 3, 2] | 1.0 | 15.4 | 11.9 | 37.2 ± 1.0 | 0.0 / 0.0 | 23 / 23 | 26 |
| 2001 | quillmark chains | [6, 3, 1] to [12, 4, 1] | 0.5 | 29.1 | 19.0 | 9.8 ± 0.6 | 2.8 / 1.9 | 25 / 28 | 24 |
| 2002 | random-2002 chains | [7, 5, 4, 3, 2] to [4, 8, 4, 4, 1] | 0.5 | 15.3 | 13.9 | 22.1 ± 1.5 | 0.0 / 0.0 | 34 / 26 | 21 |
| 2003 | random-2003 chains | [8, 6, 4, 2] to [8, 6, 4, 1] | 1.0 | 16.4 | 18.6 | 17.6 ± 0.4 | 0.0 / 0.1 | 57 / 79 | 45 |
| 2004 | quillmark chains | [12, 6, 2] to [12, 12, 1] | 2.0 | 18.5 | 23.2 | 12.3 ± 0.4 | 3.5 / 3.5 | 28 / 28 | 19 |
| 2005 | random-2005 chains | [12, 6, 2] to [18, 9, 3] | 0.5 | 14.3 | 10.1 | 4.3 ± 0.1 | 0.1 / 0.0 | 20 / 21 | 17 |
| 2006 | random-2006 chains | [7, 4, 1] to [14, 6, 2] | 0.7 | 38.5 | 26.9 | 26.5 ± 0.3 | 0.0 / 0.0 | 56 / 61 | 22 |
| 2007 | quillmark chains | [6, 3, 1] to [9, 3, 2] | 1.5 | 29.1 | 30.6 | 19.3 ± 0.2 | 11.4 / 11.1 | 53 / 69 | 43 |
| 2008 | random-2008 chains | [12, 6, 2] to [12, 3, 3] | 1.0 | 31.6 | 35.3 | 50.7 ± 0.5 | 3.6 / 4.0 | 63 / 68 | 48 |
| 2009 | random-2009-unscored chains | [7, 3, 2] to [14, 2, 3] | 1.5 | 43.0 | 46.4 | 9.1 ± 0.5 | 2.0 / 1.5 | 100 / 73 | 22 |

With sessions and graphs, four of six are. Case 2014's late or refused jobs were [B104](bugs/B104-plan-keeps-refusals-in-a-larger-pool.md), which was fixed afterwards.

| case | world | servers | load | now | planned | true | late or refused, planned / true | mean s, planned / true | CPU s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 2010 | quillmark sessions | [12, 6, 2] to [12, 9, 1] | 1.5 | 12.0 | 14.3 | 13.4 ± 0.5 | 4.1 / 3.1 | 33 / 27 | 34 |
| 2011 | random-2011 fork | [12, 6, 2] to [12, 9, 1] | 1.0 | 28.4 | 28.5 | 29.0 ± 0.4 | 1.0 / 1.1 | 38 / 36 | 29 |
| 2012 | random-2012 sessions | [13, 2] to [13, 2] | 2.0 | 50.1 | 51.8 | 54.9 ± 1.4 | 0.0 / 0.0 | 17 / 17 | 31 |
| 2013 | quillmark items | [9, 4, 2] to [9, 8, 2] | 0.5 | 34.4 | 27.9 | 27.5 ± 1.2 | 3.6 / 4.0 | 28 / 30 | 23 |
| 2014 | random-2014-unscored sessions | [12, 6, 2] to [24, 6, 4] | 0.7 | 49.5 | 43.6 | 32.7 ± 1.1 | 14.8 / 0.0 | 21 / 22 | 28 |
| 2015 | random-2015 loop | [9, 3] to [14, 3] | 1.0 | 19.0 | 18.9 | 17.0 ± 0.8 | 1.7 / 2.1 | 15 / 15 | 20 |

## Two bounds that the manual leaves out

- The sample goes no further back than a minute's lull, or than it needs for a minute of traffic and 30,000 jobs of one partition. A refused job counts as none if it got in at last.
- The metric counts accepted steps as they come, up to twice those that end, so that a backlog does not count again as it drains.
