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
