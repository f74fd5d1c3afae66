# B152: errors that stand for a cut output escaped `tokens_per_minute`

**Found by** the independent tester of clients and connectors (a model).

**How it showed.** A provider answered 400 with a plea for a higher `max_tokens`. 80,000 tokens were priced in 11 s, and a quota of 5,000 a minute refused nothing.

**Cause.** `billed` knew that the model had run, but `used` counted only replies with usage.

**Fix.** Such an error counts as the estimated prompt and `max_tokens`.

**Test.** `tests/contract/money/test_pleas_escape_the_quota.py`.
