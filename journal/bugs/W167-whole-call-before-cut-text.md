# W167: a whole tool call is left out of a reply if cut text follows it

**Found by** the independent tester of the fixes to answers (a model).

**How it showed.** The model made a call, went on in text, and reached `max_tokens`. The chat says `length`, as it should, but lacks the call. The job's step has it.

**Cause.** W123's fix leaves out the last call of each cut step, since its record does not say where the cut fell.

**Fix.** If visible text follows the last fragment of a call whose arguments are closed, the call is checked like any other, and the step stores `cut_after_calls`. Replies then keep it.
Keeping each call whose JSON is closed was rejected: a server's parser may close cut arguments itself. Only the order in the stream is proof.

**Tests.** `tests/contract/backends/test_counts_on_a_node.py`, and the last two in `tests/backends/test_replies_in_doubt.py`.

**Cost.** Release 0.6.0 cannot read the field, so until `finalize` the call is still left out of a reply that says `length`.
