# W30: a job that fitted failed because its limit had been lowered a little

**Found by** the independent tester of clients and connectors (a model).

**How it showed.** An answer of 990 tokens was cut at about 960, with `max_tokens: 1000` and room to spare.

**Cause.** A cut output was made again only with a tenth more room.

**Fix.** That holds only in a search between a cut and a refusal.

**Test.** `test_a_limit_that_was_lowered_a_little_is_raised_again` in `tests/routing/attempts/test_cut_outputs.py`.

**Cost.** At most one more attempt.
