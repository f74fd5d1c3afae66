# B136: `recover` finalized an upgrade unasked

**Found by** the independent tester of backups, recoveries and upgrades (a model).

**How it showed.** 0.6.0 refused the recovered folder, though nobody had run `finalize`.

**Cause.** The new cluster began at the newest protocol.

**Fix.** It begins at the newest that any identity or log has reached. So a recovery from an older backup now needs a `finalize` afterwards.

**Tests.** `tests/membership/test_roll_back_before_finalize.py`.
