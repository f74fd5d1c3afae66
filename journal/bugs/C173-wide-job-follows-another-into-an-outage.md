# C173: a wide job used up a day's budget in an outage that another job met first

**Found by** an independent tester of steps (a model).

**How it showed.** A provider gave 500 for 15 s. A job of one step failed there, and then a job of 400 items made 366 failed requests, priced at 45 of a budget of 50.

**Cause.** [C168](C168-wide-job-drains-a-budget.md)'s pacing is asked only for steps that rule out some servers. An untried item did so only if its job had a loss on record, and a loss is not recorded at a server that has already lost another's request.

**Fix.** A job that paces its trials of any server makes all its steps choosy, whatever its losses. The tester's case now makes 20 failed requests, spends 2.5, and completes.

**Test.** `test_another_job_meets_the_outage_first` in `tests/contract/money/test_wide_job_drains_a_budget.py`.
