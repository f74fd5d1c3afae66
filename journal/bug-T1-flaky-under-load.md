# T1: tests failed on a crowded machine

**Found by** a reading of the project's own journal, docs, notes and tests (a model).

**How it showed.** `test_tenant_weights.py` failed in both contended runs, and seven more failed with 12
workers on 2 cores.

**Cause.** That test submitted its backlogs one by one while the pool drained them, so on a slow machine one
tenant ran out and the share meant nothing.

**Fix.** It tops both backlogs up until either tenant could supply the whole sample. Its limits and first 200
jobs are unchanged. `test_intake.py` now has a scripted clock.

**Test.** The test itself. An independent tester planted two faults, and it caught both.

**Cost.** None.

A first version only topped up. It measured straight after the reload, and failed at 0.35, so the 200 jobs
went back in.

The other six were not run again with 12 workers on 2 cores, and their causes were not found.
