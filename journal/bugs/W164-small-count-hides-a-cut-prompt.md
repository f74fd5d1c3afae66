# W164: behind a proxy, some cut prompts still go unseen

**Found by** the developer who looked for the same mistake elsewhere (a model).

**How it showed.** By reading, and with a mock: a server with no fingerprint counts 30 tokens for 8,000 words, and its answer is used. Ollama would do so after dropping one huge message.

**Cause.** W136's check passes over counts under 128, which may be placeholders. It also cannot see a loss that leaves more tokens than words.

**Fix.** In part. No context is under 128 tokens, so a true count that low means that whole messages were dropped, and Ollama keeps the system's and the last.
Such a count is now an overflow if it is enough for those messages, while the whole chat has too many words for 2,048 tokens.

**Still open.** A count that is too low even for the last message is still taken for a placeholder. Refusing it would fail all longer prompts at servers with made-up counts.
A loss that leaves more tokens than words cannot be told without the model's tokenizer.

**Test.** `test_a_small_count_that_fits_only_the_last_message_is_a_cut` in `tests/backends/test_replies_in_doubt.py`, and an expected failure there.

**Cost.** A server with a small made-up count needs `low_prompt_counts` for long chats that end in a short message.
