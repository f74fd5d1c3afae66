# L32: a lone node's `--vouch` during a passing read error gave up its jobs

**Found by** the second independent tester of 0.5.0's fixes to storage and consensus (a model).

**How it showed.** They answered 404 after the error had passed, though the old archive was intact.

**Cause.** What could not be read at the start was given up, whatever the reason.

**Fix.** If the disk refuses to read any of the old archive, the unread part stays a gap, which is filled once it reads.

**Test.** `test_a_vouch_gives_up_no_job_for_a_read_error_that_passes_afterwards` in `tests/contract/disk/test_read_errors.py`.

**Cost.** If the error lasts, the operator must also give `--abandon-missing-jobs`. The old archive is read once more.
