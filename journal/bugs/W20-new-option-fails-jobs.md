# W20: a reload that added `extra_sampling` failed accepted jobs as too long

**Found by** the independent tester of the operator's tools (a model).

**How it showed.** While the leader was reloaded 2 s after the others, 10 of 10 jobs failed with
`context_exceeded`.

**Cause.** No permitted model was taken for no model with room.

**Fix.** As for W1: the step waits, and a time-out names the option.

**Test.** `test_a_step_waits_for_an_option_that_this_machine_has_not_heard_of` in
`tests/routing/server_choice/test_step_bounds.py`.

**Cost.** A job whose option no file will list waits for its time-out.
