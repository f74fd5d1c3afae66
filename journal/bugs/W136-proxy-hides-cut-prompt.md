# W136: behind a proxy, the answer to a cut prompt was committed

**Found by** the independent tester of admitted faults (a model).

**How it showed.** A server counted 2,048 tokens for 8,004 words, and its wrong answer was committed.

**Cause.** Cuts were looked for only at servers known by their fingerprint.

**Fix.** At any other, a count well below the prompt's words is an overflow. The next tester showed that the first version counted cached tokens twice, and saw no words in Chinese or compact JSON. See [the decision](../replies-in-doubt.md).

**Test.** `tests/contract/backends/test_proxy_hides_cut_prompt.py` and `tests/backends/test_replies_in_doubt.py`.

**Cost.** Words are counted only where a prompt has over five characters a token. A smaller loss behind such a proxy still passes, since the server's tokenizer is unknown. So does a count under 128.

At first such an overflow was retried with less and less `max_tokens`, and a tester saw 7 paid requests for each job. That cannot help a prompt, so the step now avoids the server. See `tests/contract/backends/test_counts_on_a_node.py`.
