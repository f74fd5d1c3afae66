# S155: dense text with a cache that was counted apart passed a budget

**Found by** the independent tester of the fixes to replies (a model).

**How it showed.** For 11,000 Chinese characters, a gateway gave 6,000 `prompt_tokens` and 5,000 written to its cache. The bill was 1.486 on a budget of 1.0.

**Cause.** The same guess as in [B148](B148-cached-prompt-charged-twice.md) expected 2,750 tokens, so it never added them.

**Fix.** The guess is gone. Cached tokens that the reply does not place are always added for prices and quotas.

**Test.** `tests/contract/backends/test_sound_replies_near_broken_ones.py` and `tests/money/test_billing.py`.

**Cost.** A gateway that counts its cache within `prompt_tokens`, and names it only as Anthropic does, has it charged twice.
