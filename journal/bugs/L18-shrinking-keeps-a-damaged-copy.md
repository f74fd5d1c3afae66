# L18: shrinking kept only a damaged copy

**Found by** the independent tester of the operator's tools (a model).

**How it showed.** `reconfigure` to one node said Done, and the jobs in a zeroed block of that node answered 503 for
good.

**Cause.** A change compared only indexes, and nothing reads idle rows.

**Fix.** A change that adds no node waits until one remaining node has checked its catalog, and read and mended every
row (`disk/audit.py`). A new node's copy has just been read anyway.

**Test.** `test_shrinking_to_a_node_whose_copy_is_damaged_keeps_every_job` in `tests/contract/disk/test_damaged_jobs.py`.

**Cost.** Removing nodes now takes as long as reading the archive.

**Options.** The last stage of the change is too late, since a sole voter can no longer replace a damaged catalog. So it
is done in the first.
