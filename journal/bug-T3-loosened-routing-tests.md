# T3: routing tests had been loosened

**Found by** a reading of the project's own history (by a model).

**How it showed.** Four tests had wider limits than at first.

**Cause.** Each was widened when a change made it fail.

**Fix.** The batching slope has its first tolerance again. The simulation of agents must read drafts. The default's
share of a slow model was below 0.3 on only 7 of 12 seeds of 0.4.0, so that limit held by luck: the mean of four
seeds must now be under 0.4, where one seed's had to be under 0.5. Agreement's gain stays a sum over three seeds,
whose single ratios were 0.83, 0.74 and 0.82 against 0.8 for a model that does not repeat itself, so its first form
is not restored. The tests of naming a worse model already have to pass on each of their seeds.

**Test.** `tests/routing/test_background_requests.py`, `tests/simulation/test_schedules.py` and
`tests/routing/queueing/test_preferences.py`.

**Cost.** None that was seen.

**What remains.** `test_a_weak_score_is_read_as_weak_and_a_strong_one_as_strong` holds only on some seeds, and was left as it is.
It shortens the learning to a tenth, and then reads a score of separation 0.7 as useless on 4 of 10 seeds. With the real
setting and 700 s of jobs that happened on none of 8, but all 8 read it as 2.0, which is above the test's limit of 1.8. So a weak score
is not thrown away, but without labels or agreement it is trusted too far. No form of the test is both as strict and true for every seed.
