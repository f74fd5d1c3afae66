# S2: a short schema froze the cluster

**Found by** the first independent reviews of the API and of the model backends (models).

**How it showed.** A 3 KB schema of forking references under `unevaluatedProperties` stopped each node that
took its job, also after a restart. A long `anyOf` of `false` overran its budget many times. Slow checks
filled the thread pool that reloads use, so a removed key worked for 46 s.

**Cause.** The budget was a look at the clock before each keyword, and the library does unbounded work between
keywords. The first try ran on the event loop.

**Fix.** Schemas are checked in child processes (`backends/schema_process.py`). The kernel ends a check at its
CPU budget with `ITIMER_PROF`, and `RLIMIT_DATA` bounds its memory, so neither bound depends on the library. A
tenant has one process at a time, and tenants take turns at eight (`backends/formats.py`). Only the parsing
for a plain `json_object`, which is linear, stays on the loop.

**Test.** `tests/backends/test_schema_checks.py`.

**Cost.** For a 120-character output under a small schema, in three alternating runs of 2,000 checks: 0.31 to
0.32 ms from start to end against 0.13, of which 0.10 to 0.11 ms is on the event loop against 0.13. The first
check after 30 idle seconds takes 160 to 200 ms, and a process holds 20 MiB. Eight tenants with slow checks at
once make a ninth wait for one check's budget.

Options that were weighed and not built. More looks at the clock would have to follow every private helper of
the library. A validator of our own that yields to the loop gives a bound on time but not on memory, and is
far more code to get wrong. A thread cannot be stopped.

One check for each round trip would have tied a tenant's rate to the turns of a busy loop, so its waiting
checks go in batches.

The old test of endless work used forking `allOf` references. With the remembered verdicts of W9 that schema
is checked at once, so the test now asserts that, and adds `unevaluatedProperties` for the endless case.
