# J38: one tenant's background jobs that always got 429 stopped another's

**Found by** the independent tester of clients, connectors and tenants (a model).

**How it showed.** With 1,500 of them, no job of another tenant reached the idle server within 60 s.

**Cause.** They made the server `failing`, and filled the executor's window. An executor with no room counted as
busy, so it gave none back, and no job that could clear the server ever came in.

**Fix.** An executor that can run nothing while servers are out of service gives back, every 3 s, the jobs that
were only turned away or never sent. The leader refills the window by tenants' turns.

**Test.** `test_one_tenants_jobs_that_always_get_429_do_not_keep_out_anothers` in
`tests/leader/test_background_queue.py`, which failed before. In the finder's test the slowest job took 3.1 s.

**Cost.** During an outage about 32 waiting jobs go back and forth every 3 s, and lose their place in their
tenant's order.

**What failed.** At first a `throttled` server did not count as out of service here, so with `Retry-After` a later tester's jobs waited over 30 s. The
test gained that case, which failed before.
