# J84: after a `repartition`, jobs got `busy` beside an idle model

**Found by** an independent tester (a model).

**How it showed.** With 80 jobs waiting for a large model, 110 of 200 jobs for a small one were refused.

**Cause.** One share, from the count of earlier jobs, was lent of every model.

**Fix.** The old partition asks for each model's slots, up to two for each step that runs on it or waits for it. See [one kind of loan](../one-kind-of-loan.md).

**Tests.** `tests/executor/test_idle_model_after_a_growth.py` and `tests/leader/test_lending.py`.
