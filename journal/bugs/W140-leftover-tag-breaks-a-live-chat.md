# W140: a closing tag that a parser left broke a live chat

**Found by** the independent tester of the connectors to model servers (a model).

**How it showed.** The caller saw `</think>` and the answer, and then `stream_superseded`.

**Cause.** The draft and the commit had different rules for where a block is.

**Fix.** Both ask `begins_with_tag`, now also without `reasoning_tag`.

**Test.** `tests/contract/backends/test_live_chat_superseded_by_a_tag.py` and `tests/backends/test_replies_in_doubt.py`.

**Cost.** None.
