# J48: a draining executor's slots were used twice at a change of leader

**Found by** the independent tester of running steps (a model), by reading.

**How it showed.** On a virtual clock, 4 requests started on servers whose 16 slots a draining executor still filled.

**Cause.** A new leader confirms each executor's slots as it attaches. It knew nothing of the requests of one that had yet to attach.

**Fix.** An executor says which of its slots others filled, and they count as taken until the leader has settled. `Attach.occupied` is new, with a default.

**Test.** `test_slots_that_a_draining_executor_fills_stay_taken_through_a_change_of_leader` in `tests/leader/test_handing_out.py`. It failed before the fix.

**Cost.** Such slots may stay idle for as long as the leader waits for executors, which is usually far under a second.
