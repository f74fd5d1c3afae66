# W167: a whole tool call is left out of a reply if cut text follows it

**Found by** the independent tester of the fixes to answers (a model).

**How it showed.** The model made a call, went on in text, and reached `max_tokens`. The chat says `length`, as it should, but lacks the call. The job's step has it.

**Cause.** W123's fix leaves out the last call of each cut step, since its record does not say where the cut fell.

**Fix.** None yet. Keeping each call whose JSON is closed was rejected: a server's parser may close cut arguments itself, and the last call of a cut step has not been checked against its tool. Only the order in the stream is proof. To store that needs a new field in the step's record, used only after `finalize`.

**Test.** `tests/backends/test_counts_on_a_node.py`, an expected failure.

**Cost.** The caller must ask again with a higher limit.
