# B11: thoughts that were counted apart never got more room

**Found by** the independent tester of the connectors to model servers (a model).

**How it showed.** An output that had used its whole limit was taken for one that the server cut short.

**Cause.** Only `completion_tokens` was read, and some gateways leave reasoning out of it.

**Fix.** If the stream ends with `length`, the count is `total_tokens` less `prompt_tokens` where that is larger.

**Test.** `test_thoughts_spend_the_limit_however_they_are_counted` in `tests/backends/test_output_check.py`.

**Cost.** None.
