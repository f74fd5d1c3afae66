# C153: matched stop strings took a job to 134 MiB

**Found by** the independent tester of clients and connectors (a model).

**How it showed.** A stop string of 137 KB was reported as matched for each of 1,024 items, and the job completed.

**Cause.** The count toward the limit of 40 MiB left `stop_sequence` out, as it had left reasoning out in C107.

**Fix.** It is counted.

**Test.** `tests/contract/jobs/test_stop_sequence_passes_the_size_limit.py`.

**Cost.** None.
