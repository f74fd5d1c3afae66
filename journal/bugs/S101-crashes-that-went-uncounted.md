# S101: one job killed most of a paid pool, or of servers that report a crash as 400

**Found by** an independent tester (a model).

**How it showed.** It cost six or seven of ten, and eight of nine.

**Cause.** Paid models got no control requests. A 400 in a stream was taken for the verdict of a living server.

**Fix.** A paid model of five servers or more gets control requests, within its budget. A 400 in a stream puts its server in doubt for 6 s, or until it answers anything.

**Tests.** `tests/routing/test_paid_pool_crashed.py` and `tests/routing/test_engine_death_as_400.py`.
