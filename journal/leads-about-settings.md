# Leads about settings, keys and money

The independent tester of settings (a model) had no time for these. The first was seen once, and the others were only read.

| lead | what was done | test |
| --- | --- | --- |
| Under mixed faults, one request of a newly confined tenant reached a forbidden model. | It was not traced. It fits S78, which is fixed. The tester's load, with that seed, then ran once for 120 s with 29 applies and 15 faults, and showed no breach. | |
| An edit of `model` in a stale file kept the cluster's cheaper prices. | Such an edit now brings the file's `cost`, unless that is lower. | `test_an_edit_of_model_in_a_stale_file_brings_its_prices` |
| The removal of the last operator's key was forgotten. | This is S85. | `test_a_removal_of_a_key_that_was_left_out_is_made_once_it_can_be` |
| A chat whose submit was under way at its key's removal was not ended. | The server looked only once after each change. It now looks at every waiter each time. | `test_a_chat_ends_whose_key_went_while_it_was_submitted` |
| With a new `env:` variable, `file_differs` compared the older file, and said to replace the right one. | The process cannot read that secret. The alert now gives the error, and says to restart. | `test_a_file_that_cannot_be_loaded_is_not_said_to_need_replacing` |
| A job got `busy` because its `max_tokens` was priced past the model's context. | It is priced up to the context. | `test_max_tokens_past_the_context_are_not_priced` |

The tester of the fixes left these, from random histories and from reading.

| lead | what was done |
| --- | --- |
| An old file brought back a model's former server under a new id, and a second node committed a move that the first had left out. | Both are part of S138. |
| A removal that one node holds back for a tenant's sake is committed by the next. | Left as it is. The first has by then taken the model from the tenant, as the file asks, so nothing is loosened. |
| A reload that adds a `listed_only` model to a running trial ends that trial. | Fixed with S143: only that model is left out. Keeping the old split could send text where the new file forbids it. |
| A reload that reorders the models may widen a `max_model`. | Reproduced. This is S142. |
| Undoing a move that also changed `model` may stop a model that has a key. | Reproduced. This is part of J113. |
| A reload's consent holds one id for a model's other servers. | Only read, and left. Every change that was seen is accepted for its own server. A second new id needs a second reload only for servers that change later, which errs on the safe side. |
| The requests that have Ollama or llama.cpp count a prompt are not checked against the settings. | Only read, and not changed. They follow the answer, and go to the server that has just had that prompt. |
