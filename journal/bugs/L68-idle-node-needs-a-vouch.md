# L68: a single node that had been idle could not make its manifest again

**Found by** the independent tester of stored state (a model).

**How it showed.** It asked for `--vouch`, though no job had expired.

**Cause.** A segment with no rows was removed after five minutes, so only the manifest knew its range.

**Fix.** A segment's five minutes begin with its first row, and an empty one stays until some row has expired. A range that 0.6.0 has already removed still needs the manifest.

**Test.** `tests/contract/disk/test_idle_node_needs_vouch.py`.
