# W25: reasoning that mentioned its opening tag was committed

**Found by** the independent tester of the clients and connectors (a model).

**How it showed.** Where the chat template opens the block, thoughts that held `` `<think>` `` were committed
with the answer.

**Cause.** Any earlier opening tag was taken as proof that the closing tag belonged to the answer.

**Fix.** An opening tag pairs with just the next closing tag, and only if it is not quoted. One in
mid-sentence does not pair with a closing tag that starts a line.

**Test.** `test_only_a_leading_reasoning_block_is_cut` in `tests/backends/test_output_check.py`.

**Cost.** None.
