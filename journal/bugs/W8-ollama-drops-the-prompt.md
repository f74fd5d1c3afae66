# W8: Ollama dropped part of a prompt unnoticed

**Found by** the first independent review of the model backends (a model) and the independent tester of the
connectors to model servers (a model).

**How it showed.** Jobs completed without their input when it was followed by a tool's result, was an earlier
part of a message or a `developer` message, or when `/api/ps` listed more context than the model had. A
thinking model's short chat with a format failed as too long.

**Cause.** The second count was skipped for any `input` job that looked short beside the listed context. Its
filler went after the last part, which Ollama keeps. For a format, Ollama's own count includes the thoughts.

**Fix.** Every answer is counted again unless the request's bytes and the tokens together are under 512. The
filler is as long as the answer, and ends the first text that Ollama would drop. For a format, two counts of
our own are compared.

**Test.** `test_a_document_is_seen_or_the_attempt_overflows` in `tests/backends/test_cut_prompts.py`.

**Cost.** One more request to Ollama for nearly every answer, or two with a format. Each reads the filler and
writes one token. Not timed.
