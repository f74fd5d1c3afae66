# B149: beside 0.6.0, a tenant sees different names of servers at one version

**Found by** the independent tester of the fixes to replies (a model).

**How it showed.** Items that ended out of order ran on `server-1`, `2` and `3` by a node of one release, and on `3`, `2` and `1` by the other.

**Cause.** The names are made as a job is read. Since [B127](B127-finished-step-changes-its-server.md) they follow the order of commits.

**Fix.** None. Only a mixed cluster shows it, and the names stand for no address. To keep the old order until `finalize` would keep B127, and the names would still change once, at one version.

**Test.** None in the suite. The tester ended three items in reverse order on 0.6.0, upgraded one of three nodes, and read the job at each.
