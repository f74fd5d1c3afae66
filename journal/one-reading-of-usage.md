# One reading of a reply's usage

**The problem.** Billing, quotas, a chat's `usage` and the check for a cut prompt each read a server's counts in their own way. S89, S150, S151 and S152 were each a form that one of them knew and another did not.

**The choice.** `backends/usage.py` alone reads the fields. The driver puts the result on the attempt as the stream ends, before any check can discard the output.

**What was weighed, and not built.**

- *Always adding Anthropic's cache counts to `prompt_tokens`.* Some gateways have already added them, so their cached prompts would cost double.
- *Adding them only when they exceed `prompt_tokens`.* That is certain, and is what clients are shown. But a prompt that is just under half cached would cost half. Bills and quotas first took whichever sum was nearer to the prompt's size. That erred both ways ([B148](bugs/B148-cached-prompt-charged-twice.md), [S155](bugs/S155-dense-text-with-a-cache-passes-a-budget.md)), so they now add all that the reply does not place.
- *Putting the split of `total_tokens` in the counts that routers learn from.* Reasoning past the limit counts as prompt, and would teach a router that a short prompt has thousands of tokens. So the split goes only to bills, quotas and the step's record.

**The rules.** Reasoning that a server leaves out of `completion_tokens` is added to it, and a cached prompt is added to `prompt_tokens`. What only `total_tokens` holds counts as output up to `max_tokens`, and as prompt beyond that. `cache_read_input_tokens` and `cache_creation_input_tokens` are added to `prompt_tokens`, unless `prompt_tokens_details` lists them as part of it and the prompt's words fit in that count. Where a server gives no count, reasoning is estimated by its share of the text.
