# B123: `apply` failed while keys were issued

**Found by** the independent tester of settings, keys and money (a model).

**How it showed.** It exited with "The settings have changed meanwhile", after 25 tries.

**Cause.** Each issued key raised the version that `apply` must match.

**Fix.** Issuing or deleting a key leaves the version alone, since `apply` replaces no such key.

**Tests.** `tests/contract/settings/test_issuing_keys_blocks_apply.py`.
