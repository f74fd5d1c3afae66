# L86: `recover` left jobs damaged for a passing read error of the backup

**Found by** the independent tester of backups, recoveries and upgrades (a model).

**How it showed.** Ten of 20 jobs stayed unreadable, though the backup had them.

**Cause.** Read errors counted only if there was a gap. The first fix for L70 and L71 had the same hole for a folder with a whole log.

**Fix.** While any job is unreadable, a read error in another folder is refused without `--force`.

**Tests.** `tests/contract/recover/test_recover_gives_up_text.py`, `tests/recover/test_recovery_sweep.py`.
