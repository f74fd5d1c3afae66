# S152: reasoning that showed only in `total_tokens` escaped quotas and `usage`

**Found by** the independent tester of clients and connectors (a model).

**How it showed.** With 20 prompt, 4 completion and 3,024 total tokens, a chat said 24, and 90,720 tokens did not reach a quota of 5,000.

**Cause.** Only billing added what the total alone held.

**Fix.** Bills, quotas and a step's record all take `Usage.whole`.

**Test.** `tests/contract/money/test_tokens_only_in_the_total.py`.

**Cost.** None.
