# W74: reasoning that `stop` ended was committed if the server named no stop string

**Found by** the independent tester of the fixes to answers (a model), as a lead.

**How it showed.** Where the template opens the block, and the server sends neither `stop_reason` nor
`matched_stop`, half of the thoughts became the job's output.

**Cause.** The fix of W6 needed the server's word. Without it, stopped reasoning and an answer without
reasoning look the same.

**Fix.** In just that case, `backends/stops.py` sends the request again without `stop`. The first output is
committed only if the second shows that the model writes no unopened block.

**Test.** `test_a_server_that_names_no_stop_string_is_asked_whether_it_reasons` in
`tests/backends/test_output_check.py`, which failed before, and its control
`test_an_answer_that_is_not_in_doubt_takes_one_request`.

**Cost.** A second request, which usage does not count, for a step with `stop` that gets no tag from such a
server and a model with a `reasoning_tag`. If that request runs to its limit, the output is retried.

Two simpler rules were dropped. Refusing every such output fails sound jobs on models that have thinking
switched off. Applying `stop` ourselves would commit text that is no request's whole output.
