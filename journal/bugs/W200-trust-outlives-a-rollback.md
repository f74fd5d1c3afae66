# W200: after a rollback, `vouched_for` stays in force though no file has it

**Found by** a tester of the fix of J103 (a model).

**How it showed.** A node was upgraded with `vouched_for`, rolled back without it, edited on 0.6.0 and upgraded again. Another model's reply was committed.

**Cause.** 0.6.0 keeps the trust in the settings, but writes the record of the last-read file again without it. So the next start saw no removal.

**Fix.** A node keeps a copy of the record that 0.6.0 leaves alone. A file that had `vouched_for` and now lacks it thus ends the trust, whatever ran in between.
This was first undone, because one node that is rolled back and upgraded without the setting then ends the trust for all. But any other edit of one file does the same, and it errs towards refusing replies. `test_it_keeps_serving_through_an_upgrade_a_rollback_and_finalize` relied on the bug, and now puts the setting back when it upgrades that node again.

**Test.** `tests/settings/test_vouching_after_a_rollback.py`.
