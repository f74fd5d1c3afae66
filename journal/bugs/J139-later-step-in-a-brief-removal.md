# J139: a long step that first comes up after a restart fails during a model's brief removal

**Found by** an independent tester of the fixes to budgets and settings (a model).

**How it showed.** `apply` removed the only model with room, and the node restarted. The job's second step failed as `context_exceeded` before the removal was undone.

**Cause.** Only the process remembers when a model was removed, and how much room it had. J92's fix records that only for a step that is already waiting.

**Fix.** None: it is open, and no change was tried. The time of the removal and the room would have to be stored with the settings, in a field that is used only after `finalize`.

**Tests.** `tests/settings/test_later_step_in_a_brief_removal.py`.
