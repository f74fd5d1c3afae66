# S113: a recovery dropped limits on models

**Found by** the independent tester of the fixes to settings (a model).

**How it showed.** 16 of 16 prompts went to a model that had been removed since the backup.

**Cause.** A recovery took only keys and tenants' limits from the file.

**Fix.** It takes `listed_only` and `cost` too. A model that the file lacks becomes `listed_only`. It is not removed, since the file may be the older of the two, and steps that name it would fail.

**Tests.** `tests/contract/settings/test_recovery_loosens_models.py`.
