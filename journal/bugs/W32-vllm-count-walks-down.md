# W32: live chats failed as too long on some releases of vLLM

**Found by** the independent tester of the fixes to answers (a model).

**How it showed.** With a mock in vLLM's wording, a live chat of 110 tokens asked for 8,154, 8,152, ...
tokens, and failed after eight refusals.

**Cause.** Those releases stop counting one token past the room, and give that as the prompt's length. The fix
of W12 has a live step ask for more than may fit, which brought it out.

**Fix.** A count that adds up with `max_tokens` to the context plus one is no count.

**Test.** `test_the_limits_in_a_refusal_are_read` in `tests/backends/test_server_errors.py`.

**Cost.** None.
