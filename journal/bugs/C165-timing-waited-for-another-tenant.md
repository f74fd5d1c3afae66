# C165: a read of `/timing` waited for another tenant's turn

**Found by** an independent tester of the fixes of overload (a model).

**How it showed.** While 600 callers of one tenant read a wide job, another tenant got 26 answers from `/timing`, and four 503s.

**Cause.** C163's fix timed one job at a time for all tenants, and a tenant in debt waited for its turn while it held that place.

**Fix.** Each tenant has its own place, and may load only four jobs to time. It is four and not one so that slow reads of storage still overlap. The other tenant got 254 answers and no 503, in a single run.

**Tests.** `tests/gateway/test_timing_waits_for_another_tenant.py`.
