# S140: an old file lifted the bounds of a workflow's step

**Found by** a tester of the settings' fixes (a model).

**How it showed.** `apply` set a step's `min_model`. An old file was reloaded, and text reached the model that was ruled out.

**Cause.** The fix of S137 compared only `models`.

**Fix.** It now compares the models that the list and both bounds leave a step. A reload can still reorder the models, which changes what a bound means.

**Tests.** `tests/settings/test_old_file_and_pools.py` and `test_former_servers_and_workflows.py`.
