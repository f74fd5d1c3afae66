# B6: a list was out of order after the wall clock stepped back

**Found by** the first independent review of durability (a model).

**How it showed.** New jobs came behind older ones, and `created_since` missed them.

**Cause.** `created_at` was the wall clock of whichever node took the job.

**Fix.** The leader stamps each job, later than the last in its log. When its wall clock steps back, its own
runs at half speed until they meet, so a machine's partitions stay in step.

**Test.** `test_a_job_is_created_after_the_last_whatever_the_wall_clock_says` in
`tests/leader/test_accepting.py`, and `tests/gateway/test_creation_clock.py`.

**Cost.** `created_at` may be ahead of the wall clock. A lead of over two days is taken for a wrong clock and
dropped, or one mistake would hold for good. Between partitions with different leaders, the order is as good
as their clocks.
