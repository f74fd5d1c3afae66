# S117: a recovery sent text to servers that the file no longer had

**Found by** the independent tester of the fixes to settings (a model).

**How it showed.** 24 of 24 steps went to a server that their model had left since the backup.

**Cause.** The recovered settings kept the backup's servers.

**Fix.** Until `apply`, listed servers that the file lacks are drained, and a scorer that it lacks is not used. Discovered servers were missed, which is S136.

**Tests.** `tests/settings/test_servers_keep_their_limits.py`.
