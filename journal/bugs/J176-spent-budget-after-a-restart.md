# J176: a machine that had just started accepted jobs for a spent budget

**Found by** a developer (a model), while tracing an upgrade script that passed on one commit and failed on a later one.

**How it showed.** The script repeated any `busy` that followed a try with no answer, and gave up after 90 s. That was its own fault, since the budget was spent for the day.
It failed on both commits when we ran it again. It had passed only because a restart let its repeats in: in two runs, 25 were accepted by machines that had just started. Such a job waits for money until its time-out, and nothing is overspent.

**Cause.** A process with no balances skipped the check. It serves once it has the cluster's settings, and the balances come a round or more later.

**Fix.** A job with a step that only paid models may run waits for the first balances, for half of its request's time. Without them it gets `busy`. A repeat still gets its job, and other jobs do not wait.

**Not chosen.** Holding back readiness would stop free jobs too, whenever the ledger cannot commit.

**Tests.** `tests/money/test_spent_budget_after_a_restart.py`. Without the fix, its runner accepted all five jobs in each of four runs.
