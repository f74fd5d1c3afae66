# W60: a keyed chat's repeat got `key_reused` after the upgrade

**Found by** the independent tester of the fixes to requests (a model).

**How it showed.** It hit chats with `parallel_tool_calls` for a workflow's tools, and responses with text
between a call and its output.

**Cause.** The fixes of W10 changed what such a body becomes.

**Fix.** After a mismatch, the chat also looks for the jobs that 0.4.0, or other settings, would have made of
its body. Those tries can only find.

**Test.** `test_a_repeat_finds_the_job_that_0_4_0_made_of_its_body` in `tests/api/test_edited_workflows.py`.

**Cost.** As in 0.4.0, adding only `parallel_tool_calls` to such a chat passes for a repeat.
