# C146: the leader of a `finalize` that never committed cannot roll back

**Found by** the independent tester of backups, recoveries and upgrades (a model).

**How it showed.** Started on 0.6.0, it refused every peer and stayed unready.

**Cause.** 0.6.0 counts the uncommitted entry in its log, and so opens no link over which that could be replaced.

**Open.** 0.6.0 cannot be changed. Committing a first entry before that one was thought through, and not built: `finalize` could then say that there is no way back, but a node that dies after saving the second would still wait. Starting it once on the new release should replace the entry.

**Tests.** `tests/membership/test_roll_back_before_finalize.py`.
