# S54: one tenant's reads or uploads got another's jobs refused (partly fixed)

**Found by** the independent tester of clients and tenants (a model).

**How it showed.** Beside 30 clients that polled one job with 90 KB of nested metadata, 27 to 30% of another
tenant's jobs got `busy`. Beside uploads of 6.7 MB, up to 6% did.

**Cause.** Lateness from any source lowers the limit on jobs in flight toward 8, and only tenants with jobs pay for
that.

**Fix.** While a partition has under 64 jobs, a tenant with under 1 MiB of text in flight is not refused for CPU.
In one run of each of the tester's scripts, none of 98 and none of 70 were then refused. A larger steady load still
is, since reads are never shed.

**Test.** `test_small_jobs_are_not_refused_for_lateness_that_they_do_not_cause` in
`tests/admission/test_controller.py`. Its case of 50 jobs failed before the fix, and that of 200 is expected to
fail.

**Cost.** Up to 64 small jobs that are costly in some other way can be in flight at a late process, in place of 8.

**Tried.** A floor of 128 failed the test in which steps queue for their worker. By reasoning only: sizing the
turns of reads by the loop's lateness would starve every tenant's reads when jobs are the cause. The whole fix must
measure each tenant's time in the API, and pace it by that.
