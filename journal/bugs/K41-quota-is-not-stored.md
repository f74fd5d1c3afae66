# K41: a quota's count was not stored

**Found by** a reader of the manual's caveats (a model).

**How it shows.** After every node has restarted, a tenant that had passed its quota is served at once. A process that dies takes its last 3 s of tokens with it.

**Cause.** The count was kept only in memory.

**Fix.** One process of each node saves its copy of the window in `worker-0/tokens` when news comes. After a start that copy is like a paused process's, so the [existing rule](../counting-tokens-once.md) has the leader go on from the fullest. The time down is taken from the wall clock. A file that is over a minute old, or from the future, is ignored. Release 0.6.0 does not read the file.

**Cost.** About one small synced write a second on each node, while tenants with a quota use tokens. It is outside the log, and no request waits for it.

**What remains.** A process that dies still loses its last 3 s. Closing that would take a commit for every attempt, and was not tried.

**Test.** `test_a_quota_outlasts_a_restart_of_every_node`, which was an expected failure, and `test_a_saved_count_ages_while_its_node_is_down`.
