# W134: reasoning was committed as the answer

**Found by** the independent tester of admitted faults (a model).

**How it showed.** With `reasoning_tag` set, a space before the only closing tag, or a backtick on each side, committed all the reasoning.

**Cause.** An output whose closing tags all looked like text was taken to have no reasoning.

**Fix.** It is no answer, unless its only tag is unquoted and ends its line. Always cutting at the only tag would commit half of an answer that merely mentions it.

**Test.** `tests/contract/backends/test_reasoning_committed.py` and `tests/backends/test_replies_in_doubt.py`.

**Cost.** With a named tag, an answer that mentions it and has no reasoning is retried.
