# W1: a waiting step ran on a model that a reload had ruled out

**Found by** the first independent review of routing (a model).

**How it showed.** A step in a model's queue was sent there after that model had lost its sampling option, or its
place in the order.

**Cause.** The model was checked only when it was chosen.

**Fix.** When the models change, every waiting step and its side requests are checked again.

**Test.** `test_a_waiting_step_obeys_the_new_file` in `tests/routing/server_choice/test_step_bounds.py`. The fuzzer
in `tests/routing/test_random_events.py` checks each request against the bounds.

**Cost.** One pass over the waiting steps at each change of the models or their servers.
