# S106: `recover` revives a job whose end and deletion have both expired

**Found by** the independent tester of backups, recoveries and upgrades (a model).

**How it showed.** With a damaged log and a backup older than `retention_s`, a job that was unfinished at the backup, and deleted soon after, was unfinished again.

**Cause.** The archive no longer has any row of its key.

**Open.** No folder can tell that job from one that is still unfinished. Leaving all such jobs out would lose acknowledged ones, such as a batch that runs for longer than the retention. So they are kept. `recover` names them, and since L73 it prints the backup's time, after which deletions may be undone.

**Tests.** `tests/recover/test_recover_runs_ended_jobs_again.py`.
