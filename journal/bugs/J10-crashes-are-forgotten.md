# J10: a restart forgot the servers that a job had crashed

**Found by** the first independent review of routing (a model).

**How it showed.** It went on to crash four more.

**Cause.** They were only in the router's memory.

**Fix.** The record of a step's spent retries carries its crashes.

**Test.** `test_the_servers_that_a_step_has_crashed_still_count_on_the_next_executor` in
`tests/executor/test_moving_jobs.py`.

**Cost.** One record for each step on a crashed server, with a new field.
