# W74: reasoning that `stop` ended was committed if the server named no stop string

**Found by** the independent tester of the fixes to answers (a model), as a lead.

**How it showed.** Where the template opens the block, and the server sends neither `stop_reason` nor
`matched_stop`, half of the thoughts became the job's output.

**Cause.** The fix of W6 needed the server's word. Without it, stopped reasoning and an answer without
reasoning are the same bytes.

**Fix.** From such a server, a step with `stop` takes no output that lacks both the closing tag and a
reasoning field. That was already the rule at `max_tokens`, and at a named stop.

**Test.** `test_text_that_a_stop_may_have_ended_is_no_answer_if_the_server_does_not_say` in
`tests/backends/test_output_check.py`, and its control `test_an_answer_that_is_not_in_doubt_is_committed`.

**Cost.** Availability. A model that has a `reasoning_tag` but answers without thinking cannot run a step with
`stop` on such a server. The job goes to another model, or fails with that reason.

The first fix sent the request again without `stop`, to see whether the model writes an unopened block. The
next tester broke it five ways. The second request often passed `max_tokens`, which is why one sets `stop`. It
timed out on long text, ran outside the server's slots, and held a step on a paused server. And a hybrid
model's second sample says nothing sure about its first. It was removed.

Applying `stop` ourselves would commit text that is no request's whole output.

A `finish_reason` of `eos_token` or `end_turn` shows that no stop string ended the text, and is believed.
