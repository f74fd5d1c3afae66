# W90: reasoning that a stop token or pattern ended was committed

**Found by** the independent tester of the clients and connectors (a model).

**How it showed.** With a `reasoning_tag` and a template that opens the block, a step with `stop_token_ids` or
`stop_regex` completed with half of its reasoning as the answer.

**Cause.** The fixes of W6 and W74 looked only at the option `stop`.

**Fix.** Every option whose name begins with `stop` counts. A token that the server names counts only if the
step asked for it, since SGLang also names the model's own last token.

**Test.** `test_reasoning_that_a_stop_token_or_pattern_ended_is_no_answer` in
`tests/backends/test_output_check.py`, which failed before.

**Cost.** W74's limit now holds for these options too.
