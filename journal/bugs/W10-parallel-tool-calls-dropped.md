# W10: `parallel_tool_calls` was dropped

**Found by** the first independent review of the API (a model).

**How it showed.** It was accepted and never sent, if the tools were the workflow's.

**Cause.** It was applied only with the caller's own tools.

**Fix.** It goes wherever `tool_choice` does.

**Test.** `test_parallel_tool_calls_applies_to_a_workflows_tools` in `tests/api/test_chat_answers.py`.

**Cost.** It caused W60.
