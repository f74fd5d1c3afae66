# J123: errors that spoke of a higher `max_tokens` were misread

**Found by** the independent tester of the fixes to replies (a model).

**How it showed.** "max_tokens 8192 exceeds your plan's limit of 4096. Upgrade for a higher max_tokens." got ever higher limits. And a true plea for more failed a step with its own `max_tokens` as `context_exceeded`.

**Cause.** The fix to J86 looked only for the plea, and did not ask whose limit it was.

**Fix.** An error that calls the limit too high, or states a lower one, is no plea. Not every lower number counts, since gateways quote a status such as 400.
At the step's own limit a plea is `unusable_output`, like an output that was all reasoning. As `rejected`, the router could have gone on to guess at lower limits.
The model has run by the time of such an error, so it is now priced as the worst case, where it was free.

**Test.** `tests/contract/backends/test_sound_replies_near_broken_ones.py`, `test_an_error_that_asks_for_more_tokens_is_a_cut` and `tests/money/test_billing.py`.
