# W94: half a tool call with a bad escape was committed

**Found by** the independent tester of the clients and connectors (a model).

**How it showed.** Arguments with `\d` in a string were committed though they broke off later. The same fault
could split one call in two.

**Cause.** The parser that looks for a cut stops at its first error.

**Fix.** Escapes are taken out before it runs.

**Test.** `test_a_bad_escape_neither_hides_a_cut_nor_splits_a_call` in `tests/backends/test_agent_calls.py`,
which failed before.

**Cost.** None.

Another fault of the model's before the cut, such as single quotes, still hides it. Such arguments are not
JSON, whole or not.
