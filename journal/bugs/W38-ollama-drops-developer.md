# W38: Ollama's templates left out a `developer` message

**Found by** the independent tester of the fixes to answers (a model).

**How it showed.** On real Ollama 0.24.0, 0.4.0 answered without the message. After the fix of W8 the chat
failed as too long.

**Cause.** The template has no branch for that role, so neither its text nor the filler in it was read.

**Fix.** When the first chunk shows Ollama, and before any text is passed on, the request is sent again with
`system` for `developer`.

**Test.** `test_ollama_gets_a_developer_message_as_a_system_one` in `tests/backends/test_requests_sent.py`.

**Cost.** One request that is closed at its first token, until the dialect is remembered.
