# C80: a restore from backups on both sides of `--abandon-missing-jobs` waits

**Found by** the tester of the fix of [W92](W92-holder-of-abandoned-jobs-joins.md) (a model). It is a regression of that fix.

**How it shows.** One node is restored from a backup that has the abandoned jobs, and another from a later one. Both say that their histories differ.
No job is lost. They come up once one folder is emptied and that node is vouched for.

**Cause.** The older backup is a holder of abandoned jobs like any other.

**Tried**, in the simulator, with a holder of 29 abandoned rows beside a node that has the note. Both were vouched for.

| attempt | comes up | rows at each |
| --- | --- | --- |
| A vouched holder is admitted | yes | 0 and 29, which is W92 again |
| The holder's archive is set aside | no | 0 and 29, since its log has the jobs too and archives them again |
| The holder's whole folder is set aside | yes | 0 and 0 |

**Fix.** None. Only the third works, and it is what the operator does now. A node that did it unasked would take a vouch for its disk as leave to stop using that disk.
Moving the folder away keeps the only copy, so the manual says that. `HOLDER_JOINS` in `spec/abandonment.pml` shows the first attempt too.

**Test.** `test_disks_from_before_and_after_jobs_were_abandoned_come_up_on_a_vouch` in `tests/consensus/test_backfilling.py` is expected to fail unless
the holder is emptied.

**Ended by** [`keelhaul recover`](../recover.md). It merges the folders before any node runs, and `--abandon-missing-jobs` is gone. The test is now
`test_jobs_that_were_abandoned_stay_gone_and_a_backup_from_before_that_is_no_obstacle` in `tests/contract/recover/test_histories_of_0_5.py`.
