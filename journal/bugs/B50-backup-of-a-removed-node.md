# B50: `backup` passed a removed node, and a lost terminal left half a copy

**Found by** the independent tester of the operator's tools and stored state (a model).

**How it showed.** Each was seen once.

**Cause.** Nothing looked whether the node was still a member, and only SIGTERM counted as an interrupt.

**Fix.** `backup` refuses a removed node. SIGHUP empties the folder too, unless it is ignored.

**Test.** `test_a_removed_node_gives_no_backup` and the next in `tests/storage/test_backup.py`. Both failed before,
though the first only for its message.

**Cost.** None.
