# B72: behind nginx, a stream that had been passed on stayed open on a silent node

**Found by** a tester or developer of 0.5.0 (a model), as a lead.

**How it showed.** An event stream met a dead node, and went to another, which was then paused. It stayed open and
silent, where a first try is closed after 30 s.

**Cause.** The later tries of streams shared the location of chats, whose time limit is an hour.

**Fix.** They have a location of their own, with 30 s.

**Test.** `test_a_stream_that_was_passed_on_ends_if_its_node_falls_silent` in `tests/contract/operations/test_behind_nginx.py`
failed before the fix.

**Cost.** None.

**Tried.** The first test passed without the fix, since nginx was still passing over the dead node when its streams
began.
