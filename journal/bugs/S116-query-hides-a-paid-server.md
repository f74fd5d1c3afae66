# S116: a URL's query hid a paid server from the limits

**Found by** the independent tester of the fixes to settings (a model).

**How it showed.** Before `finalize`, a start with an old file sent unmetered requests to a provider.

**Cause.** The file's server had a fingerprint and the cluster's had none, so they looked like two.

**Fix.** A model that has a server at an address where another loses one counts as taking it.

**Tests.** `tests/settings/test_servers_keep_their_limits.py`.
