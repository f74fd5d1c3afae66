# C59: a read that outlasted its process's stop got no reply

**Found by** the promise checker, in the plan `quiet` with seed 21049.

**How it showed.** Every node and a runner were stopped at once. A report that the runner was relaying lost
its connection after 6.9 s.

**Cause.** The fix of C44 ended only changes before aiohttp cancels its handlers.

**Fix.** Every request has that time limit, and a read gets 503.

**Test.** `test_a_read_that_outlasts_the_stop_gets_a_503` in `tests/api/test_stopping_and_revoking.py`, which
failed before.

**Cost.** A timeout object for each read.
