# L87: `recover` ignored what a node had set aside when it joined afresh

**Found by** the independent tester of backups, recoveries and upgrades (a model), from another tester's lead.

**How it showed.** It exited 0 with none of 20 jobs, which were intact in `worker-0.damaged-1`.

**Cause.** It looked only in `worker-N`.

**Fix.** It reads the logs and archives of both. One of another history is refused by name.

**Tests.** `tests/recover/test_recover_ignores_set_aside_folders.py`, `tests/recover/test_made_folders.py`.
