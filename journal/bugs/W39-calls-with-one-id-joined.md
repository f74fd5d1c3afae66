# W39: two calls with one index and one id were joined

**Found by** the independent tester of the fixes to answers (a model).

**How it showed.** One call was committed with two JSON objects as its arguments.

**Cause.** The fix of W7 split such calls only if they had no id.

**Fix.** A new object after a whole one starts a call whatever its id, unless it is the same call sent again.

**Test.** `test_calls_of_one_tool_that_share_an_index_stay_apart` in `tests/backends/test_agent_calls.py`.

**Cost.** None.
