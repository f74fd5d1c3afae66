# B75: a change that waited beside lost feedback named no job

**Found by** a tester of stored data (a model), as a lead. A developer (a model) reproduced it in one process.

**How it showed.** The log said that copies wait for an absent node unless the job is deleted, and called it only "the feedback on a job".

**Cause.** A verdict's row has no job id.

**Fix.** The catalog finds its job by the start of the key hash, which they share. The line has that id in the field `job`.

**Test.** `test_a_change_that_waits_beside_lost_feedback_names_its_job` in `tests/disk/test_disk_keeping.py`. Without the fix the line held no id.

**Cost.** A few reads of the catalog when a row first fails.
