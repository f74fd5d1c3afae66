# S89: reasoning outside `completion_tokens` escaped quotas, usage and the price

**Found by** the independent tester of the connectors to model servers (a model).

**How it showed.** A tenant used 90,720 tokens of a quota of 5,000.

**Cause.** The answer and the bill each read the usage in their own way, and added the reasoning only in part.

**Fix.** Both use `backends/usage.py`, which adds it whenever the counts show that it was left out.

**Test.** `tests/contract/money/test_reasoning_left_out_of_counts.py`.

**Cost.** None.
