# W36: a step's `system` hid the caller's `developer` message

**Found by** the independent tester of the fixes to answers (a model).

**How it showed.** On real llama.cpp with a template that reads only the first instruction, the model never
saw the caller's.

**Cause.** The first fix of S7 sent the step's text as a `system` message of its own, ahead of the `developer`
one.

**Fix.** Both texts go in one `system` message. That also suits templates that leave `developer` out, which
merging into a `developer` message did not.

**Test.** `test_messages_keep_their_roles_names_and_text` in `tests/backends/test_requests_sent.py`.

**Cost.** That message's role changes to its older name.
