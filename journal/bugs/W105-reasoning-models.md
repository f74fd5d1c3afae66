# W105, B76, B77, B78: callers of reasoning models were refused or misinformed

**Found by** an independent tester of 0.5.0 (a model), on real nodes with mock servers.

| id | how it showed | cause | fix |
| --- | --- | --- | --- |
| W105 | A response said that 0 of 720 tokens were reasoning, where the server said 700. Cached tokens were 0 too. | A step stored only two counts. | It stores both details, and chats give them too. A server that does not count reasoning gets an estimate by its share of the text. |
| B76 | An open job's second call failed as `rejected` on a model that wants its reasoning back. | Keelhaul built the history, and had dropped the reasoning. | A step with calls keeps its reasoning. A chat's reply has it, and a caller's messages may. |
| B77 | `reasoning.effort` was a 422. | Only the chat's name for it was known. | It and `text.verbosity` are translated. So is `allowed_tools`, and a `reasoning` item is dropped. |
| B78 | `prompt_cache_options` was a 422. | The list of harmless fields was older than OpenAI's. | The list was compared with the types of `openai` 3.77, which also showed `prompt_cache_breakpoint` and `prediction`. |

**The name of the field.** vLLM has removed `reasoning_content` in favour of `reasoning`, and SGLang and llama.cpp read the first. Sending back the name that
came would be wrong whenever the next step runs on another model, so both are sent, and a dialect drops the one that a strict server refuses. Some hosted models refuse
a turn with calls and no reasoning, which no stored text can mend if another model made the calls. They get one space.

**Not done.** Accepting every unknown field would end this kind of refusal, but a field such as `cache_salt` or `web_search_options` would then be dropped unseen.
A response holds no reasoning item, so its caller cannot send reasoning back.

**Test.** `tests/contract/api/test_reasoning_models.py`. Eight of its nine cases fail on 0.5.0.
