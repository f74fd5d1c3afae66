# L63: a node denied its jobs after its disk had failed for ten seconds

**Found by** the independent tester of stored state (a model).

**How it showed.** The node was ready, answered 404 for 30 of 30 completed jobs, and made second jobs for their keys.

**Cause.** It took a segment out of the running archive and then saved the manifest. The save failed, which skipped the reopening, so the replica never heard of the gap.

**Fix.** A running archive never shrinks. The partition stops first, and the next opening gives the segment up before it makes the replica. That needs no write. A reopening waits for a failing disk, and does not end the process.

**Test.** `tests/contract/disk/test_failed_abandon.py`, `tests/disk/test_fault_sweep.py`.
