# C64: a node's own expired jobs took the room that it needed to catch up

**Found by** the independent tester of the operator's tools (a model).

**How it showed.** Two backups, one retention apart, were restored to disks that they filled to 58%. The older node
stopped copying with 5 MiB free, and nothing was served.

**Cause.** With one whole peer, a node copies the archive before it takes a checkpoint, and only that told it of expiries.

**Fix.** Each page carries its sender's committed time of expiry, in a field with a default. The archive expires by it at once.

**Test.** `test_a_node_that_is_far_behind_frees_its_expired_jobs_for_those_that_it_copies` in
`tests/disk/test_disk_keeping.py`, which failed without the fix, and the tester's script.

**Cost.** Nine bytes a page.
