# W164: behind a proxy, some cut prompts still go unseen

**Found by** the developer who looked for the same mistake elsewhere (a model).

**How it showed.** By reading, and with a mock: a server with no fingerprint counts 30 tokens for 8,000 words, and its answer is used. Ollama would do so after dropping one huge message.

**Cause.** W136's check passes over counts under 128, which may be placeholders. It also cannot see a loss that leaves more tokens than words.

**Fix.** A first try told placeholders from true small counts by whether they fitted the last message. That left single messages and chats under 2,500 words unjudged.
The special case is now gone: a placeholder and a cut send the same bytes, so every count is judged, once the prompt has too many words for the smallest context in use, 256 tokens.

**Still open.** A loss that leaves more tokens than words. See [the caveats](../caveats-about-answers.md).

**Tests.** `test_a_cut_that_leaves_only_a_few_tokens_is_seen_without_a_fingerprint` and `test_a_small_count_is_a_cut_unless_the_chat_fits_any_context`.

**Cost.** A server with a made-up count other than 0 needs `low_prompt_counts` for prompts over 300 words.

## Probes with filler

Both designs send a server with no fingerprint one request of pure filler for each size, in powers of two. A count below the filler's shows that it cuts.

- **A** takes that count for the context, and refuses answers that pass it.
- **B** only marks the server. Each of its answers then gets the exact check that Ollama's get.

Each mock got the same 200 chats, of 6 to 16 messages, with a token for each word and a context of 2,048. A cell has the cut answers that were used, and then the whole ones that were refused, in one seeded run.

| the server | today | A | B | B's extra requests |
| --- | --- | --- | --- | --- |
| Refuses a prompt that is too long | 0, 0 | 0, 0 | 0, 0 | 2 |
| Cuts it to the context | 42, 0 | 0, 0 | 0, 0 | 194 |
| Drops whole messages | 33, 0 | 33, 0 | 0, 0 | 185 |
| Keeps half of the context | 0, 0 | 0, 132 | 0, 0 | 152 |
| Is a proxy for a large and a small replica | 19, 0 | 0, 20 | 11, 13 | 198 |
| Is restarted with the small context halfway | 23, 0 | 23, 0 | 23, 0 | 2 |

A was a wrong guess: what is left of a cut prompt is not the context. B is right for one steady server, and costs a sound one little. It is in [a patch](../filler-probes.patch), with the trial.

B was not merged. As built, it fails every sizeable answer of a server that does not count the filler, which broke four cases of `test_a_prompt_has_a_token_for_each_word`.
Its probes take no slot, are not shared by answers that end together, and never expire. It does nothing for paid models, and was not tried on a real server.
No probe can speak for another replica than the one that it reached.

## B, finished and taken out again

B was then given slots, sharing, expiry after five minutes, and a check for made-up counts ([the patch](../filler-probes-finished.patch)). It caught the cuts of one steady server.
An independent tester (a model) then ran it on real nodes, against mocks of sound servers. All of these pass without it.

| the sound server | what the probes did |
| --- | --- |
| Limits tokens a minute, with 429 | The filler never passed, so every answer to a prompt over 16 KB was thrown away until its job timed out. |
| Is behind a gateway that turns an overflow into 500 | Eight sound answers were discarded, and the job failed. |
| Is behind a proxy with a limit on bodies | It was taken for a suspect, and refused the recount. |
| Reads 700 tokens a second | A chat of 2.5 s took 25.9 s, and jobs with 15 s timed out. |
| Has no limit of its own, and crashes past its memory | One job crashed all four servers. |
| Takes images | Four chats with tiny images made it read 643,000 tokens. |

Most of that comes from filler far larger than the prompt, and from taking a failed probe for doubt. Smaller filler and a pass on failure would mend it, but would still double what every sound server reads at first, and would pass a cut whenever the probe fails.
The probes go to every server that is not Ollama or llama.cpp, to catch those two behind a proxy that hides them. So we undid the fix: it harmed far more set-ups than it guarded.

## The small probe

The last idea was to send no large filler at all. A server with no fingerprint, whose list of models shows neither vLLM nor SGLang, counts each answer's own prompt again with a few more tokens, as Ollama does. A probe that fails passes the answer.
**C** compares that count with the answer's. **D** compares it with a second recount, so that both come the same way. They are in [a patch](../small-probe.patch), with the trial.

The mocks got the same 200 chats, and a cell has the same two figures as above.

| the server | today | C | D |
| --- | --- | --- | --- |
| Cuts the prompt to the context | 42, 0 | 0, 0 | 0, 0 |
| Drops whole messages | 33, 0 | 0, 0 | 0, 0 |
| Is a proxy for a large and a small replica | 19, 0 | 13, 14 | 5, 13 |
| Is sound, and counts exactly | 0, 0 | 0, 0 | 0, 0 |
| Is sound, and estimates 5% high when it streams | 0, 0 | 0, 200 | 0, 0 |
| Is sound, and leaves what it had cached out of a recount | 0, 0 | 0, 200 | 0, 0 |
| Is a proxy for two sound replicas whose templates differ by 25 tokens | 0, 0 | 0, 48 | 0, 52 |

Neither was merged. Both refuse a quarter of a sound pair's answers, and still pass cuts behind a proxy for unlike replicas.
D also sent a sound server 400 further requests for 200 chats. A mock that listed itself as vLLM got none, but a proxy that hides the fingerprint may hide that too.
More filler would cover the templates' difference, but would refuse whole prompts that come as near to the context. Neither was tried on a real server.
