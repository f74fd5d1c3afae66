# B171: a scarce model got a second server, and the first ran two requests on one slot

**Found by** the independent tester of the fixes to slots (a model), in 6 of 22 runs with a slowed worker. 0.6.0 always did it.

**Cause.** While partitions take turns at a slot, each counts it as its own. So the one that kept it had gained nothing, and waited for nobody.

**Fix.** A slot that was shared counts as gained, and so as occupied until the others have said what they fill. The tester's 16 runs then passed.

**Tests.** Without the fix, `test_a_slot_that_all_took_turns_at_is_not_overfilled_when_one_gets_it` failed in 2 of 6 runs on real processes. `test_a_slot_that_all_took_turns_at_is_used_once_its_last_request_has_ended` fixes the order of events, and always fails without it.
