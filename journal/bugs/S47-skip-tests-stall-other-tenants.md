# S47: one tenant's `skip_if.field` on large outputs delayed another's jobs

**Found by** the independent tester of clients, connectors and tenants (a model).

**How it showed.** Beside 400 such jobs, another tenant's instant jobs took up to 14.8 s, or got `busy`.

**Cause.** Each test parsed a member of 1 MB on the event loop, and all tenants' ready steps were in one queue.

**Fix.** Tenants take turns in that queue. A member with over 1,000 more commas and brackets than the wanted value
is unequal without being parsed.

**Test.** `test_one_tenants_ready_steps_do_not_all_go_before_anothers` in `tests/executor/test_moving_jobs.py`, and
`test_a_large_member_is_not_parsed_to_be_compared_with_a_small_value` in `tests/jobs/test_steps.py`. Both failed
before.

**Cost.** An object that repeats its members a thousand times no longer equals one that gives them once.
