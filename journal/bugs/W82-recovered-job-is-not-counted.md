# W82: reports left out a job that had been lost for a while, and its feedback

**Found by** the independent tester of 0.5.0's fixes to storage (a model).

**How it showed.** A node that had stored a job as lost did not count it once it had a good copy. Feedback meanwhile got
204, and no node counted it.

**Cause.** A lost row has no facts, and its repair added only tags.

**Fix.** The repair adds its sums. Feedback on a lost job gets 503, as a read does.

**Test.** `test_a_lone_node_with_a_damaged_job_can_grow` in `tests/contract/disk/test_damaged_jobs.py`, which failed before.

**Cost.** None.
