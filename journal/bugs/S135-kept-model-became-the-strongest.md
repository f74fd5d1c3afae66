# S135: a model whose removal was left out became the strongest

**Found by** the independent tester of the fixes to settings (a model).

**How it showed.** After an old file was put back, 8 of 8 steps with `min_model = "large"` ran on the weakest model. No release had this.

**Cause.** The fix of S115 put the model that it kept at the end of the order.

**Fix.** Every model that a reload keeps against its file goes back after those that were weaker than it.

**Tests.** `tests/settings/test_old_file_widens_nothing.py` and `test_former_servers_and_workflows.py`.
