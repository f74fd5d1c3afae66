# C163: reads of `/timing` through a runner escaped their tenant's share of CPU

**Found by** an independent tester of the core (a model).

**How it showed.** With 300 to 500 callers on one job of 4,000 items, a process answered nothing for up to 4.7 s.

**Cause.** `paced_calls.py` named no payer for a peer's `ReadTiming`, so it was neither measured nor held back. The same went for `Delete` and `Feedback`.

**Fix.** All three are charged to their tenant. That alone let the other tenant submit only 82 jobs, since a crowd is let in before its cost shows. A second turn for each gave 85. With one timed at a time, each paying before the next, it was 171, and the longest silence was 0.5 s. Those are single runs.

**Tests.** `tests/executor/test_floods_of_wide_jobs.py`.
