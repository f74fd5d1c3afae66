# S84: a reload committed a tenant's key without its limit

**Found by** the independent tester of settings, keys and money (a model).

**How it showed.** One edit added a confined tenant and replaced a paid model. All 20 of the tenant's jobs went to a forbidden model.

**Cause.** After a clash, keys were committed and tenants were not. A recovery did the same.

**Fix.** A key is left out while its tenant has fewer limits than the file gives it. After a clash, the edits of tenants and models that can stand alone are committed. A recovery takes the file's stricter limits.

**Tests.** `tests/contract/settings/test_reload_adds_a_key_without_its_limit.py`, and `test_a_recovery_takes_the_files_keys_with_their_tenants_limits_and_lifts_none`.
