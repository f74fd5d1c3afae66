# W226: an output that scored under 0.1 beat a stronger model's that scored over 0.9

**Found by** an independent tester of loans (a model), as a lead. 0.6.0 showed it too.

**How it showed.** With no fault, about 1% of a young cluster's chats got the weak model's wrong output, and the strong model's right one was discarded. It was 3 of 261 in our run.

**Cause.** A score is read by its rank among its model's scores. The strong model was never wrong, so its lowest scores, such as 0.91, passed for mistakes and the step was tried again.
The weak model had given under 20 scores, so they had no rank and counted for nothing. An output with no evidence against it then beat one with some.

**Fix.** An output whose score has no rank yet yields to one that scored over 0.45 higher on a model that is no weaker (`vetting.draft_to_commit`, which every commit passes).
That is the tolerance that already tells a model's worse work from its different scale.

| | before | after |
| --- | --- | --- |
| Real nodes: wrong chats | 3 of 261, in one run | 0 of 830, in three |
| Virtual clock, 40 seeds, 14,000 jobs: wrong outputs | 61 | 15 |
| Those that beat a right one | 46 | 0 |

**Cost.** On the routing benchmark's tuning worlds, at size `tiny`, the ratio of misses was 1.000 for `scored`, `overload` and `labels`. For `surge` it was 1.001 ± 0.001, and 1.000 with a second seed. Other rows were not run.

**Wrong guesses.** We first suspected that two equal wrong answers outvoted the right one, but these steps were not polled. Our first scripted pool showed nothing, since its strong model was so busy that the weak one had its 20 scores at once.

**Second fix.** With ranks for both models, the strong one's lowest scores could still read as worse than the weak one's poor ones. That took 3 of 28,269 jobs on the virtual clock. Each had five outputs, all thought wrong.
The same rule could not simply cover ranked scores, since a model whose scale lies 0.45 lower would lose every contest, right or wrong. So a ranked output yields only if it is thought wrong, and a tenth of its own model's scores lie over 0.45 higher too.
That left 0 of 28,273 jobs, with the same 40 seeds.

On the tuning worlds, at size `tiny` and with one seed, the ratio of misses was 1.000 for `scored`, `surge`, `overload` and `labels`. It was 0.989 ± 0.008 for `judge`, and 1.001 ± 0.002 for `useless-judge`. Other rows were not run.

**Limit.** The router still takes such a strong model's lowest scores for mistakes, and makes further attempts that it does not need. Scores under 0.45 apart are compared by rank alone.

**Test.** `tests/routing/quality_signals/test_poor_draft_beats_a_good_one.py`.
