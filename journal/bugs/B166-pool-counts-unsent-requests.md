# B166: `/v1/pool` counted requests that no server had

**Found by** a developer (a model), in `keelhaul chaos stories few-slots` with seed 880201.

**How it showed.** The check `running_requests` saw 2 running requests on a server of one slot, which had had one.

**Cause.** A router counts an attempt from the moment it chooses a server. The process may then hold the request back, until a slot that partitions share is free or the ledger has granted its money. The second wait also fits the tokens that a tester saw reserved on an idle paid server around cuts. `leaders` with seed 880202 showed that again before the fix, for one second as a split healed. One run after the fix did not.

**Fix.** A server's `running` and `reserved_tokens` leave out the requests that are held back. Routing still counts them, and so do a model's totals in `/v1/status`.

**Test.** `tests/api/test_pool_counts_sent_requests.py` saw 4 requests in one slot before the fix.
