# J27: a paused executor started its queue on slots that it had lost

**Found by** the independent tester of the main job under stress (a model).

**How it showed.** 726 requests over the servers' slots, for under a second.

**Cause.** On waking it handled its finished requests and its tick before it read its orders.

**Fix.** After 1.5 s without a tick, every slot counts as taken for the next three ticks.

**Test.** `test_a_paused_executor_reads_its_orders_before_it_starts_anything` in
`tests/executor/test_moving_jobs.py`, which failed before. The test after it shows that a process whose every tick
is late still starts steps.

**Cost.** 0.2 s with no new request after such a pause. An executor that is also cut off when it wakes has no
orders to read, and goes on as the architecture page says.
