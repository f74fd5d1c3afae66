# S88: one refused `max_tokens` lifted every later limit

**Found by** the independent tester of the connectors to model servers (a model).

**How it showed.** After "must be <= 4096, and we got 8192 instead", the limit went under a name that the provider ignores. The bill was four times the budget.

**Cause.** The word "instead" was read as a refusal of the field.

**Fix.** An error about the value keeps the name. The other name is forgotten once an answer passes its limit.

**Test.** `tests/money/test_limit_renamed_overspends.py` and `tests/backends/test_replies_in_doubt.py`.

**Cost.** None. A refusal that reads as one of the field, at a server that ignores the other name, still sends that one request with no limit in force.
