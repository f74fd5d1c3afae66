# W3: a skipped last step dropped the tool call

**Found by** the first independent review of the system's edges (a model).

**How it showed.** The chat was empty, with `stop`.

**Cause.** A skipped step takes only the text of the step that it uses.

**Fix.** The reply takes the calls of the step that gave the answer. It finds that from the job's own request,
since a repeat's workflow may have changed.

**Test.** `test_a_skipped_last_step_keeps_the_tool_call` in `tests/api/test_chat_answers.py`.

**Cost.** One more read, for a job that both skipped its last step and made a call.
