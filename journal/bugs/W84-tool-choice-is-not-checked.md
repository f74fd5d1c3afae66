# W84: `tool_choice` did not hold on a server that ignores it

**Found by** the independent tester of clients, connectors and tenants (a model).

**How it showed.** Against a mock that behaves like Ollama, a step with `"none"` completed on a tool call,
with its format unchecked. One with `"required"` completed on plain text.

**Cause.** The option was sent, and the answer was never compared with it.

**Fix.** An output whose calls go against `tool_choice` or `parallel_tool_calls` is no answer, so it is
retried elsewhere. Forms of `tool_choice` that name no one function are left to the server.

**Test.** `test_a_steps_choice_of_tools_holds_on_a_server_that_ignores_it` in
`tests/backends/test_agent_calls.py`, whose five cases failed before.

**Cost.** Where every allowed server ignores the option and the model never follows it, the job now fails with
that reason.

The simulated servers never called tools, so they now call one where `tool_choice` demands it.

The next tester found that a cut at `max_tokens` excused a whole call of another tool. It now excuses only the start of the right name.
