# S137: an old file widened the `models` of a workflow's step

**Found by** the developer who fixed the settings (a model), as a gap in those fixes.

**How it showed.** `apply` kept a step to the operator's own model. An old file was put back, and the next chat went to the provider.

**Cause.** `within_limits` did not look at workflows.

**Fix.** A reload keeps the cluster's version of a workflow if a step would gain a model. A step is traced by its name, its instruction or its place. One that cannot be traced may use what any step of that workflow could.

**Tests.** `tests/settings/test_old_file_widens_nothing.py` and `test_former_servers_and_workflows.py`.
