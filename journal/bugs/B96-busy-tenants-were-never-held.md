# B96: several equally busy tenants were never held back

**Found by** a tester (a model), as a lead.

**How it showed.** On a scripted clock, four tenants' reads took 41% of a late process, and eight took all of it. The limit is 25%.

**Cause.** `CpuQueue` split the share only among the payers that it was holding back. Until one was held, each earned the whole of it.

**Fix.** The share is split among all who are in debt, as in processor sharing: one clock counts what each debtor has earned, and a heap says who is paid off next.
One, two, four and eight tenants now take 25 to 26%.

**Test.** `test_a_late_process_gives_its_busy_tenants_a_quarter_of_its_time` in `tests/gateway/test_cpu_queue.py`.

**Cost.** A request's accounting takes 7.3 µs, not 6.8, and among 1,000 payers 7.6, not 6.0 (one run each).
