# S79: after a recovery, a model's id meant another model

**Found by** the independent tester of the operator's tools (a model).

**How it showed.** With the first partition's log damaged, 13 of 13 recovered steps for `local` ran on `hosted`.

**Cause.** The settings were lost, and the new ones counted ids from 1 in the file's order.

**Fix.** An id is a hash of the model's name, `model` and servers when it is added. See [the design](../model-identity.md).

**Tests.** `tests/contract/recover/test_recover_swaps_models.py`, and `test_settings_that_begin_again_give_no_id_to_another_model`.
