# S83: a rename in a stale file lifted `listed_only`

**Found by** the independent tester of settings, keys and money (a model).

**How it showed.** The provider got 40 of 40 jobs that did not name it.

**Cause.** The merge paired entries by name, so a rename was a removal and a whole new entry.

**Fix.** It pairs them by the rules that give ids, and takes only the edited fields. Tenants, trials and workflows that only the cluster has follow the rename. See [the design](../only-apply-loosens.md).

**Tests.** `tests/contract/settings/test_rename_in_a_stale_file_lifts_limits.py`, and `test_what_only_the_cluster_has_follows_a_model_that_a_stale_file_renames`.
