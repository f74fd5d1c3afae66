# J106: an idle cluster refused part of a burst of appends

**Found by** an independent tester of the fixes (a model). No release had it.

**How it showed.** Of 64 appends of 300 KB, 12 got `busy` on links with 25 ms of delay each way.

**Cause.** C105's fix let an append wait only 0.5 s for room, in which the window could not grow enough.

**Fix.** An append waits as long as a new job, 2 s, less three times the longest recent commit. On congested links that still leaves 0.5 s. With that alone, one run in three failed at 50 ms. So the sending node also frees its room at the commit, before it reads the job. A burst that needs longer than that wait still gets `busy`.

**Test.** `tests/gateway/test_burst_of_appends.py`.
