# J150: a second removal of a model hid the first

**Found by** an independent tester of steps (a model).

**How it showed.** `apply` removed the only roomy model, and then a small one. A long step failed at once as `context_exceeded`, though both were back 10 s later.

**Cause.** The router and the settings each kept only the room of the latest removal.

**Fix.** The router keeps the larger while the earlier removal is under five minutes old. The settings have no clock, and always keep the larger.

**Cost.** After a restart, a step that only some long-removed model could have held waits five minutes before it fails, now also if others were removed since.

**Test.** `test_a_smaller_models_removal_does_not_hide_the_first` in `tests/contract/settings/test_later_step_in_a_brief_removal.py`.
