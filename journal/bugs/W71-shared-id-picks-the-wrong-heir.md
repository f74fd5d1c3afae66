# W71: after a rename, `min_model: "large"` ran on the small model

**Found by** the independent tester of the fixes to routing (a model).

**How it showed.** 6 of 6 steps, where both models had one `model` id. The fix of W1 had caused it.

**Cause.** The first new model with the removed one's id was taken for it.

**Fix.** An id counts only if one old and one new model have it.

**Test.** `test_an_id_that_two_models_share_does_not_tell_their_new_names` in
`tests/routing/server_choice/test_step_bounds.py`.

**Cost.** Those steps fail with `rejected`.
