# W145: a tool call that lacked a required member was committed

**Found by** the independent tester of costly inputs (a model).

**How it showed.** It was missing inside a dict's value, a tuple, or the last of 5,001 items.

**Cause.** The search followed only `items` and `properties`, and passed the call when its budget ran out.

**Fix.** It follows `additionalProperties` and tuples too. Past its budget, a checking process does the search.

**Test.** `tests/backends/test_odd_replies.py`.

**Cost.** A very large call waits for that process.
