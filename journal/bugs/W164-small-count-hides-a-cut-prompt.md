# W164: behind a proxy, some cut prompts still go unseen

**Found by** the developer who looked for the same mistake elsewhere (a model).

**How it showed.** By reading, and with a mock: a server with no fingerprint counts 30 tokens for 8,000 words, and its answer is used. Ollama would do so after dropping one huge message.

**Cause.** W136's check passes over counts under 128, which may be placeholders. It also cannot see a loss that leaves more tokens than words.

**Fix.** None yet. Dropping that floor would mend the first case, but would fail all longer prompts at servers with made-up counts until they are vouched for. Ollama could also be recognised by its list of models.

**Test.** `tests/backends/test_replies_in_doubt.py`, an expected failure.

**Cost.** None.
