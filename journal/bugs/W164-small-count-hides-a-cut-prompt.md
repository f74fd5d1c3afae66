# W164: behind a proxy, some cut prompts still go unseen

**Found by** the developer who looked for the same mistake elsewhere (a model).

**How it showed.** By reading, and with a mock: a server with no fingerprint counts 30 tokens for 8,000 words, and its answer is used. Ollama would do so after dropping one huge message.

**Cause.** W136's check passes over counts under 128, which may be placeholders. It also cannot see a loss that leaves more tokens than words.

**Fix.** A first try told placeholders from true small counts by whether they fitted the last message. That left single messages and chats under 2,500 words unjudged.
The special case is now gone: a placeholder and a cut send the same bytes, so every count is judged, once the prompt has too many words for the smallest context in use, 256 tokens.

**Still open.** A loss that leaves more tokens than words. See [the caveats](../caveats-about-answers.md).

**Tests.** `test_a_cut_that_leaves_only_a_few_tokens_is_seen_without_a_fingerprint` and `test_a_small_count_is_a_cut_unless_the_chat_fits_any_context`.

**Cost.** A server with a made-up count other than 0 needs `low_prompt_counts` for prompts over 300 words.
