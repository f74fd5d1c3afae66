# W93: a step that forbade calls completed on one

**Found by** the independent tester of the clients and connectors (a model).

**How it showed.** A step with `tool_choice: "none"` and no `tools` completed on a tool call, with blank text.

**Cause.** The fix of W84 checked the choice only for a step with tools.

**Fix.** `"none"` is checked for every step.

**Test.** `test_a_call_is_no_answer_to_a_step_that_forbids_calls_and_has_no_tools` in
`tests/backends/test_agent_calls.py`, which failed before.

**Cost.** None.
