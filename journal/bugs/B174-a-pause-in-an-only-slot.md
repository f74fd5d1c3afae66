# B174: a request that pauses in an only slot is closed after 30 s (open)

**Found by** the study of [T23](T23-a-pause-as-long-as-the-limit.md) (a model). 0.6.0 has it too.

**How it shows.** The manual says that a step's oldest request stays open unless no second could start for 120 s. If its model has `slots = 1`, one that pauses in mid-stream is closed after ten times its patience, which is 30 s at least. The step starts again, uncounted, and is then allowed twice the pause. So it costs time and tokens, but no answer.

**Cause.** `_abandon_s` grants the 120 s only with more than one slot, since a hung request in an only slot holds up all of its server's work.

**The attempt.** Without that condition, `test_a_request_that_hangs_in_the_only_slot_is_given_up_at_last` fails, as it wants a hung step done within 40 s. A pause and a hang look alike while the server answers probes, so one limit has to give. The change was undone, since it would make every such hang last four times as long.
T23's fix had added the exception to the manual. That only weakened the promise, so it is now a known issue.

**Test.** `test_a_paused_request_stays_open_for_120_s_if_no_second_can_start` in `tests/executor/test_moving_jobs.py` is an expected failure with one slot.
