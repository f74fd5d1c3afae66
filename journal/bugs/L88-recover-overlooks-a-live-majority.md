# L88: an older backup made `recover` overlook a live majority

**Found by** the independent tester of backups, recoveries and upgrades (a model), from another tester's lead.

**How it showed.** With two of three nodes serving, it made a second cluster with no `--force`.

**Cause.** It kept one address for each name, and that was from before a machine was replaced.

**Fix.** It tries every address that any folder has for a voter.

**Tests.** `tests/contract/recover/test_recover_beside_a_live_majority.py`, `tests/recover/test_made_folders.py`.

A second tester showed that the old nodes may return during the first phase, or before a repeat. So it asks again just before it gives anything up (`tests/contract/recover/test_repeat_beside_a_live_majority.py`).
