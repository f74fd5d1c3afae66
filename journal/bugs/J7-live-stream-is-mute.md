# J7: a live stream was mute after a silent first server

**Found by** the independent tester of running steps (a model).

**How it showed.** Its first token came 20 s late, with all the rest.

**Cause.** Only the step's first attempt was followed.

**Fix.** All of its own attempts are, and the first to have text is the one.

**Test.** `test_a_live_step_streams_from_the_attempt_that_replaces_a_silent_one` in
`tests/executor/test_moving_jobs.py`.

**Cost.** None that was seen.
