# J137: a recovery dropped a workflow whose model the log and the file both permit

**Found by** an independent tester of the fixes to budgets and settings (a model).

**How it showed.** A step named a `listed_only` model. After the backup the model joined the order, and the step lost its list.

**Cause.** S154's fix read both versions of a step with one set of `listed_only` models.

**Fix.** Each version is read with its own set. That also mends the reverse case, in which the model left the order.

**Tests.** `tests/settings/test_recovery_drops_a_sound_workflow.py`, and `tests/settings/test_former_servers_and_workflows.py`.
