# S11: a reload that lost the last key made everyone an operator

**Found by** the first independent review of the API (a model).

**How it showed.** On loopback, a tenant's key and callers with none could read `/v1/status` after the reload.

**Cause.** Only a public address required keys.

**Fix.** A reload never removes the last key. Any refused reload now raises an alert, since a key that it was
meant to revoke goes on working.

**Test.** `test_a_reload_that_would_remove_the_last_key_is_refused_with_a_warning` in
`tests/runtime/test_reloadable_settings.py`.

**Cost.** Going without keys needs a restart.
