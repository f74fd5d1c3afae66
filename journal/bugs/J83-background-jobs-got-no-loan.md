# J83: background jobs got no lent slot

**Found by** an independent tester (a model).

**How it showed.** With one of two one-slot servers dead, 7 of 16 background jobs had not begun after 60 s.

**Cause.** Only normal jobs put a partition in the line for the last working slots. A lender also forgot a borrower between its turns, so with several borrowers some got none.

**Fix.** Partitions with only background jobs take turns at what normal jobs leave. Such a turn preempts nothing, or a step longer than a turn would never end. A grant tells the borrower to give way when normal jobs want the slot. A borrower keeps its place while it waits.

**Tests.** `tests/executor/test_background_jobs_use_the_last_server.py` and `tests/leader/test_lending.py`.
