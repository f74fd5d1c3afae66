# K41: a quota's count is not stored (open)

**Found by** a reader of the manual's caveats (a model).

**How it shows.** After every node has restarted, a tenant that had passed its quota is served at once. A process that dies takes its last 3 s of tokens with it.

**Cause.** The count is kept only in memory.

**Why it is open.** Committing it would add a write to the first partition's log each second, for a count that is gone in a minute. That was not tried. Counting twice is [fixed](../counting-tokens-once.md).

**Test.** `test_a_quota_outlasts_a_restart_of_every_node` is an expected failure.
