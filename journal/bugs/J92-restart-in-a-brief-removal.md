# J92: a restart during a model's brief removal failed a long step

**Found by** an independent tester of known issues (a model).

**How it showed.** A step fitted only a model that `apply` removed. The node restarted, and the job failed before the removal was undone.

**Cause.** Only the process remembered that the step had lost room.

**Fix.** The wait is committed in the step's memo, as for a step with no permitted model. A step that first comes up in a process that never knew the model has no such memo: see J139.

**Test.** `tests/contract/settings/test_restart_in_a_brief_removal.py`.
