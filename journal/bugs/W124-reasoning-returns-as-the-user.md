# W124: reasoning came back to the model as the user's words

**Found by** the independent tester of clients and protocols (a model).

**How it showed.** Pydantic AI on the Messages API sent it back in a second user's message. On the Responses API it was dropped both ways.

**Cause.** The `thinking` block's signature was empty, which that client takes for another provider's block. Responses had no reasoning item.

**Fix.** The block has a signature, also in streams. A response has a `reasoning` item beside its calls, which is passed on when it comes back.

**Test.** `tests/api/test_same_conversation.py`.

**Cost.** A response holds the reasoning twice, since some clients keep only `encrypted_content`.
