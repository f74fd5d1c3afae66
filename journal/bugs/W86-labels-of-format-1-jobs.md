# W86: labels that 0.4.0 gave to jobs of 0.3.0 were not counted

**Found by** the independent tester of the operator's tools and stored state (a model).

**How it showed.** After both upgrades, a report had 20 jobs and no label, though each job showed its feedback.

**Cause.** 0.4.0 did not count those jobs, so it stored their verdicts without the time by which they are summed.

**Fix.** Such a verdict takes that from its job, as it is archived or at the upgrade
(`storage/archive/early_verdicts.py`).

**Test.** `test_labels_that_0_4_0_gave_to_jobs_of_format_1_are_counted` in `tests/storage/test_upgraded_jobs.py`, which
failed before.

**Cost.** A verdict on a background job looks the same, so every node reads that job once. An upgrade from 0.4.0 reads
every verdict and deletion if jobs of 0.3.0 are still kept.

**What remains.** One that is still in the log counts a few seconds after the start, and one whose job is in a gap or
damaged at that moment does not count on that node.
