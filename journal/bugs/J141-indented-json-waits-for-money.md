# J141: indented JSON turned `busy` into a wait for the whole time-out

**Found by** an independent tester of the fixes (a model).

**How it showed.** With a budget of 0 and a free model of 4,096 tokens, a job with 31 KB of indented JSON was accepted, refused once as too long, and timed out.

**Cause.** J138's fix counted indentation as no tokens at all.

**Fix.** Each line's first level of indentation counts like other text, so four spaces or more are a token.

**Limit.** This is still an estimate. A text that passes it, and that the free servers then refuse, waits for money like any accepted job.

**Test.** `tests/contract/money/test_indented_text_and_money.py`.
