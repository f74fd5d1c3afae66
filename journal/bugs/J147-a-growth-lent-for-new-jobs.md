# J147: after a growth, the old partition borrowed a model that its earlier jobs never used

**Found by** an independent tester (a model).

**How it showed.** With a small model at 75% of its slots, 228 of 960 jobs got `busy`.

**Cause.** The fix of J84 counted the steps of new and background jobs too.

**Fix.** The leader's ping names the last earlier generation, and executors count those jobs' normal steps apart (`Steps.earlier`). All 960 are now on time.

**Tests.** `tests/executor/test_busy_model_after_a_growth.py` and `tests/leader/test_lending.py`.
