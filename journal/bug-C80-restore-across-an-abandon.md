# C80: a restore from backups on both sides of `--abandon-missing-jobs` waits (open)

**Found by** the tester of the fix of [W92](bug-W92-holder-of-abandoned-jobs-joins.md) (a model). It is a regression of that fix.

**How it shows.** One node is restored from a backup that has the abandoned jobs, and another from a later one. Both say that their histories differ.
No job is lost. They come up once one folder is emptied and that node is vouched for.

**Cause.** The older backup is a holder of abandoned jobs like any other.

**Fix.** None. Letting them join would bring back W92, in which ready nodes answer differently, and that is worse. The holder would have to discard
its archive unasked, though it has the only copy of those jobs. That was not tried. The manual now says to back every node up again.

**Test.** `test_disks_from_before_and_after_jobs_were_abandoned_come_up_on_a_vouch` in `tests/consensus/test_backfilling.py` is expected to fail unless
the holder is emptied.
