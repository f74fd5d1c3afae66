# J77: renaming a discovered model stranded its steps

**Found by** the independent tester of settings, keys and money (a model).

**How it showed.** One of two pools with the same `model` was renamed. Its steps waited five minutes, and failed.

**Cause.** Only listed servers told such pools apart.

**Fix.** Sources of servers and the hashes of queries do so too. See [the design](../model-identity.md).

**Tests.** `tests/contract/settings/test_rename_strands_steps.py`, and `test_a_discovered_model_is_known_by_its_source`.
