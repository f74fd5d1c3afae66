# J41: hurried steps kept a slow server idle beside a long queue

**Found by** the independent tester of long runs (a model), who saw it once.

**How it showed.** 844 steps waited beside 300 free slots for about 20 s. On a virtual clock, a slow server's slot stayed free while 30 steps waited.

**Cause.** A step in a hurry declines a slow server, and a free slot is offered only to the first eight in line.

**Fix.** When all of those decline, the last of them that is in a hurry takes the slot.

**Test.** `test_hurried_steps_do_not_keep_a_slow_server_idle_beside_a_long_queue` in `tests/routing/server_choice/test_placement.py`. It failed before the fix.

**Cost.** That step may be late. The tester's own run was not repeated.
