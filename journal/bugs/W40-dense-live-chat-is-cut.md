# W40: a live chat with a dense prompt was cut by the small model

**Found by** the independent tester of the fixes to answers (a model).

**How it showed.** On llama.cpp, one chat of six with a prompt of digits failed `context_exceeded`.

**Cause.** The fix of W12 allowed for an estimate that is 10% low, and llama.cpp cuts without refusing.

**Fix.** A live step's choice takes a character for a token, or for three if its input is not ASCII.

**Test.** `test_a_dense_live_step_is_not_cut_by_a_model_that_stops_at_its_context` in
`tests/routing/attempts/test_cut_outputs.py`.

**Cost.** Long live chats go to the largest context sooner.
