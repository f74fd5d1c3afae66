# W3: the estimate of usage left out a template

**Found by** the first independent review of the system's edges (a model).

**How it showed.** 20,000 characters counted as one token.

**Cause.** It counted an instruction, but not a `prompt`.

**Fix.** It counts the template, and each text that it names.

**Test.** `test_usage_counts_a_templates_text` in `tests/api/test_chat_answers.py`.

**Cost.** None.
