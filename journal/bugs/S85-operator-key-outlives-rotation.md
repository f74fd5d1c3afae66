# S85: a replaced operator's key went on working

**Found by** the independent tester of deployment (a model).

**How it showed.** The key went from A to B, back to A, and then to C. B stayed valid.

**Cause.** B's removal was left out, as it was the last operator's key, but the file was recorded as read.

**Fix.** The record keeps a key whose removal was left out, so each reload tries that again.

**Tests.** `tests/contract/settings/test_operator_key_outlives_its_rotation.py`, and `test_a_removal_of_a_key_that_was_left_out_is_made_once_it_can_be`.
