# B160: retries in a short outage used up `tokens_per_minute`

**Found by** an independent tester of recent fixes (a model). The fix for B153 caused it, and no release had it.

**How it showed.** Four servers gave 502, or reset each connection, for 5 s. Four jobs of 2,500 tokens made about 30 requests, and a quota of 20,000 then refused a tiny job.

**Cause.** Every request that was not turned away counted its prompt, in case the model had reasoned unseen. From outside, an outage looks the same.

**Fix.** A request with no text and no `usage` only makes sure that its step's prompt has counted once. A later answer's prompt is set against that (`executor/usage.py`). So an outage adds nothing to a job that completes, and a step that stays silent still counts. These guesses are no longer in the metrics of tokens used.

**Other options, not built.** Leaving out failures that end within a second would miss servers that hang. Counting one failure for each step on top of its answer would double the count, which was the tester's whole quota.

**Limit.** A step that is silent several times counts one prompt. One that moves to another executor may count it once more.

**Test.** `test_retries_in_a_short_outage_add_nothing_to_the_count` in `tests/contract/money/test_silent_attempts_and_the_quota.py`.
