# J9: with the lowest allowed apsw, a node hung as it started

**Found by** its author (a model), while running the tests on the lowest allowed versions.

**How it showed.** With apsw 3.53.0.0 and two partitions in one worker, about four starts in ten never ended. Two
threads were opening their archives.

**Cause.** Not known. With 3.55 and all else at its lowest, 12 of 12 starts ended.

**Fix.** The project requires 3.55. With the other libraries at their lowest, the tests of attempts, prediction,
executors, leaders, jobs, configuration and swapped models passed. The rest were not run so.

**Test.** `test_a_rebuilt_archive_counts_deleted_jobs_with_their_labels` in `tests/contract/jobs/test_reports_and_verdicts.py`,
on that version.

**Cost.** None that was seen.
