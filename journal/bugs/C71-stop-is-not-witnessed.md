# C71: a slow client or a far peer left a planned stop unwitnessed

**Found by** the tester who checked a record of clients' requests against every promise (a model). The far peer was an earlier lead.

**How it showed.** With one node of three dead, another got SIGTERM while it served a stream and a slow download. It exited after 28.7 s, and then waited
for a vouch. So did an idle node whose only peer was 1.7 s away.

**Cause.** The stream took 22 s, and closing the API then took the time that was meant for the witnesses. The wait for them allowed for slow disks but not
for long links, and after a long step it was 2 s at most.

**Fix.** The last write begins at 26 s whatever clients still do. The wait allows for two round trips as well as two syncs, and takes up to 3 s of that from running steps.

**Test.** The three cases in `tests/contract/runtime/test_witnessed_stops.py`, which failed without the fix.

**Cost.** Beside slow disks or links, a step gets as little as 23 s to finish. A request that still waits for a commit at that point gets 504.

**Limit.** After a step that takes all its time, the witnesses have 5 s.
