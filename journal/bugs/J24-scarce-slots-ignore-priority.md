# J24: with fewer slots than partitions, a normal job waited for background steps

**Found by** the independent tester of the fixes to routing (a model).

**How it showed.** An instant job took 17 to 20 s. The fix of J6 had caused it.

**Cause.** Held-back requests went in order of arrival, and a router preempts only its own.

**Fix.** Normal requests go first, and each preempts a background one of any partition.

**Test.** `test_a_normal_job_takes_a_slot_that_another_partitions_background_job_fills` in
`tests/contract/operations/test_jobs_beside_trouble.py`.

**Cost.** None that was seen.
