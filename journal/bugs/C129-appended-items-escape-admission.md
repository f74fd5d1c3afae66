# C129: appended items shut other tenants out

**Found by** an independent tester of the record of requests (a model).

**How it showed.** One tenant appended 512 items to each of hundreds of open jobs. Of another's 40 instant jobs, 7 completed within 5 s.

**Cause.** An append is judged by its bytes, and every item got a branch at once.

**Fix.** The limit on branches of [C106](C106-background-items-swamp-executors.md). We first allowed a tenant 50,000 normal ones, the router's own limit, and 31 and 34 of the 40 completed in two runs. With 8,000, all 40 did, and each node took 185 MiB in place of 420.

**Tests.** `tests/executor/test_appended_items_escape_admission.py`.
