# J9: renaming a model restarted every step

**Found by** the first independent review of routing (a model).

**How it showed.** The router raised KeyError or ValueError when a request outlasted its model's name.

**Cause.** It looked the old model up among the new ones.

**Fix.** Neither path does so any more.

**Test.** `test_a_request_may_outlast_its_model` in `tests/routing/server_choice/test_step_bounds.py`, and the
reloads of `tests/routing/test_random_events.py`.

**Cost.** None. An error in a router still restarts all its steps, since its state may be half updated.
