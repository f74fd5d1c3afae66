# B5: a workflow's step could not force one tool

**Found by** the independent tester of the operator's tools (a model).

**How it showed.** `check` refused a `tool_choice` table that a job may have.

**Cause.** The choices of a union's string member were applied to a table too.

**Fix.** They apply to strings only.

**Test.** `test_a_workflows_step_may_name_its_tool` in `tests/config/test_load_config.py`.

**Cost.** None.
