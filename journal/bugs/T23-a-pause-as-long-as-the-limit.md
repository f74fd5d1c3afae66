# T23: a test paused its stream for just as long as a router waits

**Found by** a run of the heavy tests on crowded cores.

**How it showed.** `test_a_planned_stop_lets_a_silent_step_finish[pauses]` failed once. Of 20 more runs on a crowded core, one failed: the step ran twice, and its second request began 30.07 s after the job was accepted.

**Cause.** On a server of one slot, a router closes a request that pauses for ten times its patience of 3 s. On a virtual clock that took 30.1 to 30.2 s, with or without a stop. The test paused for 30.0 s, so it passed only if its server's timer beat the router's next inspection. The limit is meant, and has a test of its own, but the manual promises 120 s ([B174](B174-a-pause-in-an-only-slot.md)).

**Fix.** The step still takes 30 s, with pauses of 25 and 5 s. Without B110's fix it still fails. The rest of the old pause is covered on a virtual clock.

**Wrong guesses.** A probe that the server answers late, a paused leader and a late SIGTERM each left the step alone. Pausing the stopping node for 2.5 s did redo it, as the manual says, but in the case `thinks_unseen` too.

**A lead.** On a virtual clock, a stopping executor gave up a paused request well before 120 s if the model had a second slot (`starting_over.beats_waiting`). With no stop a second request would start there too, but the first would stay open.

**Tests.** That one, and `test_a_planned_stop_does_not_shorten_the_pause_that_an_only_slot_is_allowed` in `tests/executor/test_moving_jobs.py`.
