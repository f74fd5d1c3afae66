# W204: overlapping first calls got different deadlines across a change of leader

**Found by** an independent tester (a model).

**How it showed.** Three first calls offered 1000, 2000 and 3000 s while the leader was stopped. They got 1000, 2000 and 999.97 s.

**Cause.** A pending offer is only in the leader's memory. The next leader lets another call stamp its own before the first is reported or its job can be found.

**Open.** No fix has been tried, for lack of time. The home could commit the offer before the first call's job. A refused first call would then write to the log too, so that needs measuring under overload. The test is a race, and passes now and then.

**Tests.** `tests/gateway/test_session_begun_in_a_hand_over.py`.
