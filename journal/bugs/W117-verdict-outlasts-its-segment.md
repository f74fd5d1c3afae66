# W117: a report counted more labels than jobs

**Found by** an independent tester (a model), before any release had segments.

**How it showed.** A report that reached back to the retention gave 1 job ended and 2 labelled.

**Cause.** A report counts whole ticks of 10 s, and a verdict counts in its job's tick. An expired segment took its jobs' sums with it, while their verdicts were in a later segment.

**Fix.** The manifest keeps the removed segments' sums for their last tick. Starting a tick later would have left out jobs that are still kept.

**Test.** `test_a_tick_that_has_partly_expired_counts_no_verdict_without_its_job` in `tests/storage/test_sums_and_tags.py`.

**Cost.** One merge of sums when segments are removed.
