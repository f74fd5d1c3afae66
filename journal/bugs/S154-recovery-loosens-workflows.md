# S154: a recovery ignored its file's limits on workflows, and its drains

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** A step was limited, or a server drained, after the backup. Recovered with the current file, the cluster sent 16 of 16 prompts to the model that was ruled out, and 8 of 16 to the drained server.

**Cause.** A recovery took only tenants' and models' limits from the file.

**Fix.** Each step keeps the models that both the log and the file permit, each in its own order. The comparison is the one that a reload uses. A workflow waits for `apply` if a step would have no model. One that the file lacks stays, even if it was removed after the backup: the first version dropped those, which lost workflows that only the log had. Taking the file's workflow was not chosen, since each side can be the stricter for another step.

**Tests.** `tests/settings/test_recovery_loosens_workflows.py`, and `test_a_recovery_leaves_a_step_what_both_its_log_and_its_file_permit`.
