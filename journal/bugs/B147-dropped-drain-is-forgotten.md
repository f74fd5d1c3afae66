# B147: a drain that was left out was forgotten

**Found by** an independent tester of the fixes (a model).

**How it showed.** A reload drained a model's last server, which B146's fix leaves out. A later one added a server and still drained the old one, which got 20 of 40 jobs, with no warning.

**Cause.** The node recorded the drain as read, so no later file differed in it.

**Fix.** As with keys, the record omits a drain that was left out. Each later reload tries it again, and warns until it is made.

If `apply` drains one server and a stale file removes the only other, the model has none. That was left, since using either would send text where an operator has ruled it out.

**Tests.** `tests/contract/settings/test_dropped_drain_is_forgotten.py`, and `test_a_drain_that_was_left_out_is_made_once_there_is_another_server`.
