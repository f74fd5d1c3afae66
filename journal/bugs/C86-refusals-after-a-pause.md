# C86: a runner that woke from a pause gave 503 to valid keys

**Found by** one failure of `test_a_machine_that_wakes_from_a_pause_honours_no_removed_key_and_refuses_no_other`.

A request waits up to 2 s for its process to confirm the settings, unless the process already knows that it cannot. One failed question counted as knowing that.
After a pause, a question can fail on its own time limit or on connections that the nodes have closed, though the next one succeeds. The logs do not show which happened.

**Fix.** Requests are refused at once only after a second question fails, which was asked after the first failure.

**Test.** `tests/settings/test_confirming.py`.
