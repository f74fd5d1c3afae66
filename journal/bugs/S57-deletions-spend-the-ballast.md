# S57: on a full disk, deletions spent the room that erasing their text needed

**Found by** the project's own test, on busy cores.

**How it showed.** Another program had filled the disk. 100 deletions got 204, but the text stayed, in 2 of 12 runs.

**Cause.** The archive could use the ballast only while over half was left, and the log's writes came first.

**Fix.** The archive's half is counted by what the archive has had. It still leaves the last eighth to the log.

**Test.** `tests/disk/test_ballast.py`, whose first test failed without the fix, and
`test_a_job_can_be_deleted_from_a_disk_that_another_program_has_filled` in `tests/disk/test_small_disk.py`.

**Wrong guess.** It first showed beside the fix of B53, but the code before that failed too.

**Cost.** None that was seen.
