# J56: a step that had overflowed one model shunned the next of that name

**Found by** an independent tester of the fix of [J52](J52-step-runs-on-the-model-that-took-its-name.md) (a model).

**How it showed.** A job was too large for `medium`, and waited for `large`. A reload gave the name `medium` to the larger model, and the job failed with `context_exceeded`.

**Cause.** What a step had found out about a model was kept by name.

**Fix.** A router's steps forget it when the name's id changes.

**Test.** `test_a_model_that_was_too_small_for_a_step_does_not_rule_out_the_next_of_its_name` in `tests/routing/server_choice/test_step_bounds.py` failed before.
The finder's script on real processes passes.

**Cost.** The step may spend an attempt on the small model again.

**Limits.** By reading, a step that moves to another executor before its next failure still brings the old findings, by name.
