# C170: a `repartition` that was asked for slowly never began

**Found by** the independent tester of membership (a model). A test of C145 showed the second form on a crowded machine.

**How it showed.** A caller that repeated the request every 12 s got `changing` for ever. And a request 8 to 10 s after a refusal was refused at once, though the ports had been opened.

**Cause.** C145's trial advanced only as often as the caller asked. Each node dropped it after 10 s without a request, and a new trial never has a verdict. Each node also counted its 8 s of patience from its own last refusal, whether or not its peers had been listening since.

**Fix.** The coordinator drives the trial (`membership/room_check.py`), for up to 30 s after the last request, and orders the growth when it passes. Nodes only say what they have not reached. A way counts as closed once every node has been answering for 8 s, and a request is refused only on the newest round's answers. A caller that asks too seldom to be refused finds the closed way in `waiting_for`.

**Options.** Keeping a verdict for the next request would order a growth on old disk ids, or refuse it for a port that is open by then.

**The same mistake elsewhere.** `RollCall` dropped a distant node's answer after 5 s, so a slow caller could never add it. It now drops only an absence. A node that has gone since it answered gets the change called off, as at any later moment.

**Tests.** `test_one_request_is_enough_although_the_trial_outlasts_it` and `test_a_request_after_a_refusal_has_all_its_time_again` in `tests/contract/membership/test_growth_never_ends.py`, and `test_roll_call.py` beside it.
