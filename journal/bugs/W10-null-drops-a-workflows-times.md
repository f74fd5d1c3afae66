# W10: null replaced a workflow's times

**Found by** the first independent review of the API (a model).

**How it showed.** `timeout_s: null` gave 900 s in place of the workflow's 7,200.

**Cause.** Any field that was present overrode the workflow.

**Fix.** Null overrides nothing. The digest still holds it, so that repeats of stored jobs match.

**Test.** `test_null_keeps_a_workflows_times` in `tests/api/test_edited_workflows.py`.

**Cost.** None.
