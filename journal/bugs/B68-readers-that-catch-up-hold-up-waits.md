# B68: readers that were catching up held up waits at the end of the feed

**Found by** a tester or developer of 0.5.0 (a model), as a lead.

**How it showed.** On one node with 3,000 ended jobs, 64 readers repeated the first page of 1,000 with `wait=0` or
`wait=30`. Another reader's wait of 1 s at the end took 3.6 to 9 s, and 2 of 10 got 503. With no `wait` in the crowd's
requests it took 1.1 s. It was a regression of S54's fix, and was never released.

**Cause.** B63's fix paced any request with `wait` as a wait. But a reader that follows the feed sends `wait` with every
page, and the Python client always does.

**Fix.** The cursor of a page with `more` ends in a mark. A request with such a cursor, or with none, is paced with the
readers that catch up.
In the same run each wait then took at most 1.13 s.

**Test.** `test_readers_that_catch_up_hold_up_no_wait_at_the_end` in `tests/api/test_shared_limits.py` failed before the
fix.

**Cost.** A new reader's first look takes its turn among those that catch up. A reader that left the end long ago is
still paced as a wait for one page.
