# J10: adding servers restarted background steps

**Found by** the independent tester of running steps (a model).

**How it showed.** 14 to 16 of 80, with no normal job.

**Cause.** Every slot that moved was preempted.

**Fix.** The leader asks for that only when a new holder has normal jobs.

**Test.** `test_its_step_on_a_slot_that_has_moved_restarts_only_for_a_normal_job` in
`tests/leader/test_background_queue.py`.

**Cost.** A normal job may wait a quarter of a second more for such a slot.
