# S153: other wordings of a refused `max_tokens` lifted every later limit

**Found by** the independent tester of clients and connectors (a model).

**How it showed.** After "Unsupported value for max_tokens.", the limit went under a name that the provider ignores. The bill was 1.92 on a budget of 0.5.

**Cause.** S88's fix told a refused value from a refused field by a list of words, and a short answer then confirmed the new name.

**Fix.** A paid model keeps the new name only if its server's refusal named it. Otherwise each request tries `max_tokens` first, whatever the wording was. The list also has a few more words.

**Test.** `tests/money/test_other_refusals_lift_the_limit.py`.

**Cost.** A paid server that refuses the field without naming the other gets one free, refused request before each real one. As in S88, a request whose own value is refused in words that read as a refusal of the field is still sent again under the other name.
