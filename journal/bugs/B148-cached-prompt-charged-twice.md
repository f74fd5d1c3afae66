# B148: behind LiteLLM, a cached prompt was charged twice

**Found by** the independent tester of the fixes to replies (a model).

**How it showed.** LiteLLM gave 6,400 cached tokens under both OpenAI's name and Anthropic's, within 9,620 `prompt_tokens`. `spent` was 0.04809 for counts worth 0.02889.

**Cause.** The fix to S150 guessed from four characters a token whether the cache was counted apart. This text had 5.5.

**Fix.** `prompt_tokens_details` lists parts of `prompt_tokens`, so what stands there is not added. It still is if the count cannot hold it, or is too low for the prompt's words.

**Test.** `tests/contract/backends/test_sound_replies_near_broken_ones.py` and `tests/money/test_billing.py`.

**Limit.** A gateway that lists a small cache there, and yet leaves it out of `prompt_tokens`, is believed.
