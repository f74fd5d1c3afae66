# B31: a tag's erase left a damaged job

**Found by** the independent tester of 0.5.0's fixes to storage (a model).

**How it showed.** After a lone node had grown, the call said `done`, and the job's row stayed. This came with the fix
of C8.

**Cause.** A job that travelled as lost had no tags.

**Fix.** It carries their hashes, from the catalog.

**Test.** `test_a_lone_node_with_a_damaged_job_can_grow` in `tests/contract/disk/test_damaged_jobs.py`.

**Cost.** None measured.
