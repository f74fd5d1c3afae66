# S11: keys on loopback guarded nothing without a secret

**Found by** the first independent review of the system's edges (a model).

**How it showed.** Any local user could start a runner from a file with no keys, and read every job through
it.

**Cause.** On loopback the secret could be left out, and the peer port then took the empty one.

**Fix.** A file with keys must have `cluster.secret`.

**Test.** The case "is required with keys" in `tests/config/test_load_config.py`.

**Cost.** Such files need a secret before the upgrade.

**Options.** Deriving a secret from the operator's keys would keep them working, but fails for files with only
tenants' keys, and ties key rotation to the peer links.
