# W164: behind a proxy, some cut prompts still go unseen

**Found by** the developer who looked for the same mistake elsewhere (a model).

**How it showed.** By reading, and with a mock: a server with no fingerprint counts 30 tokens for 8,000 words, and its answer is used. Ollama would do so after dropping one huge message.

**Cause.** W136's check passes over counts under 128, which may be placeholders. It also cannot see a loss that leaves more tokens than words.

**Fix.** A first try told placeholders from true small counts by whether they fitted the last message. That left single messages and chats under 2,500 words unjudged.
The special case is now gone: a placeholder and a cut send the same bytes, so every count is judged, once the prompt has too many words for the smallest context in use, 256 tokens.

A loss that leaves more tokens than words is found by [probes with filler](#probes-with-filler).

**Tests.** `test_a_cut_that_leaves_only_a_few_tokens_is_seen_without_a_fingerprint` and `test_a_small_count_is_a_cut_unless_the_chat_fits_any_context`.

**Cost.** A server with a made-up count other than 0 needs `low_prompt_counts` for prompts over 300 words.

## Probes with filler

Both designs send a server with no fingerprint one request of pure filler for each size, in powers of two. A count below the filler's shows that it cuts.

- **A** takes that count for the context, and refuses answers that pass it.
- **B** only marks the server. Each of its answers then gets the exact check that Ollama's get.

Each mock got the same 200 chats, of 6 to 16 messages, with a token for each word and a context of 2,048. A cell has the cut answers that were used, and then the whole ones that were refused, in one seeded run.

| the server | before | A | B | B's extra requests |
| --- | --- | --- | --- | --- |
| Refuses a prompt that is too long | 0, 0 | 0, 0 | 0, 0 | 2 |
| Cuts it to the context | 42, 0 | 0, 0 | 0, 0 | 194 |
| Drops whole messages | 33, 0 | 33, 0 | 0, 0 | 185 |
| Keeps half of the context | 0, 0 | 0, 132 | 0, 0 | 152 |
| Is a proxy for a large and a small replica | 19, 0 | 0, 20 | 11, 13 | 198 |
| Is restarted with the small context halfway | 23, 0 | 23, 0 | 23, 0 | 2 |

A was a wrong guess: what is left of a cut prompt is not the context. B is right for one steady server, and is now in `backends/context_probes.py`. [The patch](../filler-probes.patch) has its first form, with the trial. These were added:

- A probe goes in the slot of an answer that waits for it. Other answers share it, and one takes over if that attempt is closed.
- Findings last five minutes, or until the server seems to have gone.
- Filler for a large prompt would cost a sound server several times that prompt, since its bound is in bytes. So past 16,384 tokens the filler exceeds the context, and is refused unread.
- The first form failed every sizeable answer of a server whose count is made up. One more request, of a single word, now tells that from a cut.
  Such a server is judged by words alone. The old test's mock is one, with 2,000 for 2,200 words, while other tests' mocks must pass with 1,000 for 1,001. We chose 5% to lie between those, so that test shows little, and the new ones use mocks that really count.

**Tests.** `tests/backends/test_context_probes.py`. It was not tried on a real server.

**Cost.** For a sound server, each process makes one request for each power of two that its prompts reach, and one after that, in five minutes. The answers that need one wait for it.

## Still open

One address may lead to replicas with different contexts, or its server may be restarted with a smaller one while no request fails. No probe can speak for another replica than the one that it reached.
A recount of every answer would double each sound server's reading, and may also reach another replica: in the trial it let 11 of 19 cut answers through. A paid model gets no probes, and a gateway that refuses the filler for another reason passes for sound.
The last test in that file is an expected failure.
