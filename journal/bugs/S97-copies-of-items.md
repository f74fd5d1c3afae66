# S97: one job of skipped `for_each` steps used up the memory of two nodes

**Found by** an independent tester of costly inputs (a model).

**How it showed.** 253 skipped steps with items from one output of 1 MB took a node past 2,000 MiB.

**Cause.** Each step decoded and kept its own copy of the items.

**Fix.** A job keeps one copy for each text and field. Sharing by the source step's name was not enough, since skipped steps can give one output dozens of names. The items are thus no larger than the outputs that are counted already.

**Tests.** `tests/contract/jobs/test_item_copies.py`, and `test_items_are_kept_once_however_many_names_their_output_has` in `tests/jobs/test_outputs_read_by_many_steps.py`.
