# W23: a live chat that the default limit cut failed as `context_exceeded`

**Found by** the independent tester of clients and connectors (a model).

**How it showed.** A model thought for 8,000 tokens in a context of 131,072.

**Cause.** A live step cannot be made again with a higher limit, and every cut had that code.

**Fix.** It fails as `unusable_output`, and says to set `max_tokens`.

**Test.** `test_a_live_step_that_the_default_limit_cuts_says_so` in `tests/routing/attempts/test_cut_outputs.py`.

**Cost.** The chat still fails.

**Options.** Asking for the whole context would answer it, but the contract says that a step with no limit is sent
8192.
