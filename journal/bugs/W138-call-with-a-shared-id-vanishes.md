# W138: one of two tool calls with the same id vanished

**Found by** the independent tester of admitted faults (a model).

**How it showed.** Two equal calls, or `{}` and then another, became one.

**Cause.** The same bytes can be a repeat, and were read as one.

**Fix.** They are no answer. A repeat that comes in another form than a call would is still one call. See [the decision](../replies-in-doubt.md).

**Test.** `tests/contract/backends/test_calls_with_one_id.py` and `tests/backends/test_agent_calls.py`.

**Cost.** A server that repeats whole calls needs `vouched_for`.
