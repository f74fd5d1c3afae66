# S150: a cached prompt that a gateway counted apart was free

**Found by** the independent tester of clients and connectors (a model).

**How it showed.** With 10 `prompt_tokens` and 10,000 in `cache_read_input_tokens`, the bill was 1.81 on a budget of 0.5, and no quota acted.

**Cause.** Only the check for a cut prompt knew those forms.

**Fix.** `Usage.of` works out the whole prompt for every reader. See [one reading of usage](../one-reading-of-usage.md).

**Test.** `tests/contract/money/test_cached_prompt_counted_apart.py` and `tests/money/test_billing.py`.

**Cost.** A server whose count is a placeholder is charged the prompt's worst case, about four times its likely cost.
