# W16: reports counted the labels of deleted jobs without the jobs

**Found by** the first independent review of storage (a model).

**How it showed.** After a repartition, ten of two jobs were labelled.

**Cause.** A verdict has a row of its own, which a deletion left.

**Fix.** The leader deletes it with its job.

**Test.** `test_a_rebuilt_archive_counts_no_labels_of_deleted_jobs` in `tests/jobs/test_reports_and_verdicts.py`.

**Cost.** One more look-up for each deletion.

**What remains.** Verdicts that 0.4.0 left behind stay until they expire. A node that counts a verdict while its job is
in a gap, and is deleted before the gap is filled, keeps that label.
