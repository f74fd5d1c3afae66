# J40: a model that had yet to answer accepted any number of jobs

**Found by** an independent tester (a model), who saw it once.

**How it showed.** A cold model with two slots accepted 975 jobs with deadlines of 10 s. On a virtual clock it took all of 1,000.

**Cause.** Until a request had ended or run for 0.6 s, a step was taken to need next to no time.

**Fix.** An unmeasured step takes at least 0.1 s.

**Test.** `test_a_flood_is_refused_before_a_cold_model_has_shown_anything` in `tests/routing/queueing/test_admission.py`. It failed before the fix.

**Cost.** Servers that are quicker than that may have a flood refused until their first answer. Slower ones still get more jobs than they can finish
on time in that first half second, but now a number in proportion to their slots.
