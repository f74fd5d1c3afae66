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

Other lengths of learning were tried, on 12 seeds each. With a fifth of the real one, a seed still lost the score for minutes. With three tenths none did, but after 120 s two
read it as over 1.8, and after 360 s most did. What held on all 12 there is that the weak score reads as 1.0 to 2.0, and the strong one as 2.1 to 2.5.
`test_a_weak_score_is_kept_and_is_trusted_less_than_a_strong_one` now checks that, on two seeds that fail the older test. The router was not changed, since it
overrates weak scores on purpose: reading one as too weak costs more misses than the reverse.

**Since then.** Both tests of weak scores went with the code that discarded such scores. Three other tests are now looser than in 0.5.0:

| test | then | now |
| --- | --- | --- |
| `test_many_light_tenants_keep_their_long_jobs_...` | Under 80 jobs are unfinished at the end. | Under 80 are not yet due at some moment. The old form fails, with 138. |
| `test_quality_..._too_slow_for_the_default` | Shares under 0.4 and over 0.7 | Those limits again (0.28 and 0.85), but on a slower model |
| `test_labels_do_not_change_how_another_tenants_scores_are_read` | A separation of at least 1.9 | At least 1.7, which is the least that the code estimates. It measures 1.87 to 2.35. |

The first and the last now also check what their old limits stood for:

- **The queue.** It settles at 130 to 155 jobs, where 0.5.0's settled at about 53. That costs no job its deadline: all 240 light jobs are on time in both,
  and so are 2,398 of the flood's, against 2,224. The test requires all of the first and over 2,200 of the second. The old test checked neither.
- **The separation.** With no labels at all it reads 1.93 to 2.52 on four seeds, so a limit of 1.9 tested the seed. The test now repeats its run without labels,
  and requires the two to be within 0.3, where the old one allowed 0.6 around the true value. On those seeds they are at most 0.24 apart.
