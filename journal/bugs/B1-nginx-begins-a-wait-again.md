# B1: nginx began a wait afresh at each node

**Found by** the first independent review of the operator's tools (a model).

**How it showed.** A wait of 30 s took 108 s.

**Cause.** The next node knew nothing of the time that had gone.

**Fix.** Each try of a wait is a new pass through a location, which sends `Keelhaul-Waited`. The node takes
that off.

**Test.** `test_a_wait_that_is_passed_on_keeps_its_end` in `tests/contract/operations/test_behind_nginx.py`.

**Cost.** After eight failed tries, what is left of a wait can begin again.

**Tried.** Sending the time of arrival would cut waits short wherever two clocks differ.
