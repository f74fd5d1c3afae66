# W18: half a tool call passed for a whole one

**Found by** the independent tester of the connectors to model servers (a model).

**How it showed.** With a mock that ends an aborted stream as vLLM's source does, the job completed with
arguments that ended inside a string.

**Cause.** Only the finish reason and the count of tokens were looked at.

**Fix.** Arguments that are the start of a JSON text are a cut, unless the step's own limit explains it. So
are no arguments for a tool that requires some. Other malformed arguments are the model's own, and stay an
answer.

**Test.** `test_arguments_that_break_off_anywhere_are_no_answer` in `tests/backends/test_agent_calls.py`,
which tries every prefix.

**Cost.** One JSON parse for each call.
