# W91: a step's own `stop_regex` failed its job

**Found by** the independent tester of the clients and connectors (a model).

**How it showed.** SGLang names the pattern that ended a text. With `Final Answer` or `PASS|FAIL`, a whole
answer was retried until the job failed. 0.4.0 completed it.

**Cause.** The fix of W18 takes a sentence in `matched_stop` for a fault, and excused only the strings in
`stop`.

**Fix.** It excuses each stop that the step asked for, as W90 reads them, and compares a long one whole.

**Test.** `test_a_steps_own_stop_pattern_is_no_fault` in `tests/backends/test_output_check.py`, which failed
before.

**Cost.** None.
