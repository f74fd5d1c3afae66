# J146: a job on another model decided the turns at a model's last slot

**Found by** an independent tester (a model).

**How it showed.** A background step of 0.2 s had not run after 40 s beside an idle slot. A background step on a lent slot did not give way, so a normal job timed out.

**Cause.** The fix of J83 asked whether a partition had a normal job of any model.

**Fix.** While loans are made or asked for, executors report their steps by model and priority (`Status.steps`). A plea names the models that it has steps for. Turns, and the order to give way, go by those. A step that has no model yet counts for each that it may use. The three cases now take 0.3 to 1.2 s.

**Cost.** An executor counts its steps up to four times a second meanwhile. A step that runs at once on another model no longer got its partition a turn at the scarce one, which was W224 and W225. Loans to wide jobs still go by all models together.

**Tests.** `tests/executor/test_last_slot_beside_another_model.py` and `tests/leader/test_lending.py`.
