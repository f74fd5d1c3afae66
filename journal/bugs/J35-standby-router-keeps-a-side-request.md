# J35: a router with no slots never closed a silent side request

**Found by** the independent tester of running steps (a model), by reading.

**How it showed.** On a virtual clock whose ticks came a little late, the request was still open after 40 s, on a
slot that another executor held.

**Cause.** With no slots and no jobs it ticked about once a second, and took each gap for a pause of its own, after
which silence counts afresh.

**Fix.** It ticks at the usual rate while any request is open.

**Test.** `test_an_executor_with_no_slots_and_no_jobs_still_closes_a_silent_side_request` in
`tests/executor/test_moving_jobs.py`, which failed before.

**Cost.** None.
