# S66: tiny open jobs were charged far less than they take

**Found by** the independent tester of clients and connectors (a model), as a lead.

**How it showed.** 91,000 waiting jobs were accepted, at about 1.7 KB each. Their text alone would have allowed
millions.

**Cause.** Only a job's text counted toward the limit on memory.

**Fix.** Each job also counts for 2 KiB.

**Test.** `test_tiny_jobs_count_for_the_memory_that_they_take` in `tests/admission/test_controller.py` failed before
the fix.

**Cost.** One tenant can have about 500,000 unfinished normal jobs in a partition.
