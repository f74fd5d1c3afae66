# W28: `content: null` was dropped from an assistant's message

**Found by** the independent tester of the clients and connectors (a model).

**How it showed.** llama.cpp took the chat directly, and refused it through keelhaul.

**Cause.** A stored message leaves out members that have their default.

**Fix.** A message with neither content nor calls is sent with `content: null`.

**Test.** `test_messages_keep_their_roles_names_and_text` in `tests/backends/test_requests_sent.py`.

**Cost.** None.
