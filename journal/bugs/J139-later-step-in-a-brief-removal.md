# J139: a long step that first comes up after a restart fails during a model's brief removal

**Found by** an independent tester of the fixes to budgets and settings (a model).

**How it showed.** `apply` removed the only model with room, and the node restarted. The job's second step failed as `context_exceeded` before the removal was undone.

**Cause.** Only the process remembers when a model was removed, and how much room it had. J92's fix records that only for a step that is already waiting.

**Fix.** After `finalize`, the settings keep the room of the models that were last removed. A process that starts counts the removal from then, so no clocks are compared.

**Cost.** A step that only a long-removed model could have held may wait up to 5 minutes after a restart before it fails. That holds only for jobs accepted before the restart.

**Tests.** `tests/contract/settings/test_later_step_in_a_brief_removal.py`.
