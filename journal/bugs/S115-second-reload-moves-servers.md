# S115: the second node's reload moved the servers that the first had left out

**Found by** the independent tester of the fixes to settings (a model).

**How it showed.** 12 of 24 prompts went to a server with a budget of 0.

**Cause.** The fix of S112 kept the server from the free model, but still took it from the paid one. It then had no owner.

**Fix.** Both models keep their servers.

**Tests.** `tests/settings/test_servers_keep_their_limits.py`.
