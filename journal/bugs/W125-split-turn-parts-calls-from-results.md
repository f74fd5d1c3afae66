# W125: a turn in several messages parted calls from their results

**Found by** the independent tester of clients and protocols (a model).

**How it showed.** A history with one block in each message reached the model as two calls and then two results, without its reasoning.

**Cause.** Each message was restated by itself.

**Fix.** Consecutive messages of one role that hold calls or results are joined first. See also W163.

**Test.** `tests/api/test_same_conversation.py`, with `messages_of_one_block`.

**Cost.** None.
