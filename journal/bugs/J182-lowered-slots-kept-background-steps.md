# J182: after `slots` was lowered, a normal job timed out behind background steps

**Found by** the independent tester of the last fixes to slots (a model). 0.6.0 does not have it, since it leaves the server overfilled.

**How it showed.** There were four partitions, and background steps of 100 s filled a server. After its `slots` went from 3 to 1, a normal job of 0.2 s timed out. It also did so after a change from 16 to 4, if another model had fewer slots than there are partitions.

**Cause.** A normal request that found no room in `SharedSlots` preempted one background request. Since the fix of [J158](J158-one-request-blocks-all-shared-slots.md) it starts only when the server is under its limit, and one was not enough for that. The fix of [B170](B170-added-servers-beside-a-scarce-model.md) spread this to the other models.

**Fix.** We undid B170's fix, which mended only the second case. A normal request now goes on preempting until those that stay leave it a slot. On a server within its limit that is one, as before.

**Tests.** `test_background_steps_give_way_after_slots_are_lowered` and `tests/executor/test_giving_way_at_a_shared_slot.py`.
