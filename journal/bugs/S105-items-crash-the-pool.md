# S105: one job with items or parallel steps crashed the whole pool

**Found by** an independent tester of the record of requests (a model).

**How it showed.** A job whose input kills an engine took 14 of 16 servers with 4 items, and all 16 with 16.

**Cause.** Each item had its own allowance of four crashes, and all were sent at once.

**Fix.** Two of a job's parallel steps go first, and the others follow once one with the same shared prompt has had text (`routing/attempts/scouts.py`). If a server loses one, it alone goes on, under the rules for a single step. We did not pack the items onto four servers, since they would stay there for their whole length.

**Tests.** `tests/executor/test_items_crash_the_pool.py` and `tests/routing/attempts/test_scouts.py`.

**Cost.** In a pool of over four servers, items wait for a first token. In one run of `benchmarks/routing/graphs.py` on four tuning worlds, `for_each` jobs missed 42.6% and took 22.6 s, against 42.8% and 22.8 s in 0.6.0.

**Limit.** A prompt that crashes a server only after its first tokens, or items that are each harmful though the first was not, can still take more servers.
