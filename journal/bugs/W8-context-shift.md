# W8: llama.cpp's context shift went unnoticed

**Found by** the independent tester of the connectors to model servers (a model).

**How it showed.** An answer that filled the context went on without the prompt's start, and was committed.

**Cause.** The counts were tested only for being exactly `context_tokens`.

**Fix.** An output that begins inside `context_tokens` and ends past it is an overflow.

**Test.** `test_an_output_that_pushed_its_prompt_out_is_no_answer` in `tests/backends/test_output_check.py`.

**Cost.** A server with more room than `context_tokens` says gets the same verdict, unless the prompt alone
passes the setting.

A prompt that an old release cuts before it answers is [W96](W96-llama-cpp-cuts-a-prompt.md).
