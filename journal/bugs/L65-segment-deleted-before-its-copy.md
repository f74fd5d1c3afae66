# L65: slow disks deleted a segment everywhere before anything was copied

**Found by** the independent tester of stored state (a model).

**How it showed.** After 10 s of read errors with syncs of 0.7 s, no disk had the jobs.

**Cause.** The segment was a stray while the replica still counted as whole, and the removal of strays went by the replica.

**Fix.** `Archive.discard` goes by what was read back from the archive itself. The fix of L63 also closes the window.

**Test.** `tests/contract/disk/test_passing_read_error.py`.
