# S106: `recover` revives a job whose end and deletion have both expired

**Found by** the independent tester of backups, recoveries and upgrades (a model).

**How it showed.** With a damaged log and a backup older than `retention_s`, a job that was unfinished at the backup, and deleted soon after, was unfinished again.

**Cause.** The archive no longer has any row of its key.

**Fix.** We first held that no folder could tell that job from one that is still unfinished, such as a batch that outlasts the retention. Now the archive can. Whenever rows expire, its manifest notes which jobs from before that time have no row yet (`jobs/outlasting.py`).
`recover` leaves out any other job of that age. It goes by a note only if the log ends before it, and no gap comes before it, since a job that ended in a gap would be lost.

Notes are written from `finalize` on. With none, as after a lost manifest, such jobs still run again, and `recover` names them.

**Cost.** Each round of expiry looks at every live job, on the archive's thread. The manifest takes 18 bytes for each job in the note. Neither was measured under load.

**Tests.** `tests/contract/recover/test_recover_runs_ended_jobs_again.py`, and three in `tests/recover/test_made_folders.py`.
