# C168: a brief outage under one wide job used up a day's budget

**Found by** the independent tester of clients and connectors (a model).

**How it showed.** A provider gave 500 for 15 s to a job of 100 items. It got 367 failed requests, priced at 45 of a budget of 50.

**Cause.** A job's items are one witness (J128), so the breaker never tripped, and only a tripped breaker paced the trials.

**Fix.** Once a paid server has failed four of a job's steps in ways that count in full, and has not worked since, the job sends it one request at a time, after doubling pauses. It need not have answered the job before. Other jobs are not held back.

**Cost.** A lone wide job can wait as long again as the outage. One with four or more items that always get 500 from a paid model fails later, and may reach its deadline first.

**Test.** `tests/contract/money/test_wide_job_drains_a_budget.py`.
