# S151: failed attempts' tokens escaped the quota

**Found by** the independent tester of clients and connectors (a model).

**How it showed.** A provider spent each `max_tokens` on hidden reasoning. A tenant with 5,000 tokens a minute used 64,320, and still got 202.

**Cause.** An attempt with no answer was counted by its streamed characters.

**Fix.** The driver puts the reply's usage on the attempt, whatever becomes of its output.

**Test.** `tests/contract/money/test_failed_attempts_escape_the_quota.py`.

**Cost.** None. A stream that is closed before its usage comes is still estimated from its text.
