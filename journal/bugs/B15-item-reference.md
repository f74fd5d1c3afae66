# B15: Vercel's AI SDK failed at its second turn, with no remedy named

**Found by** the independent tester of the clients and connectors (a model).

**How it showed.** It got 422 for an `item_reference`.

**Cause.** The SDK takes responses to be stored.

**Fix.** The error and the docs name `store: false`. Reading items back from jobs would be a new feature, so
the SDK still needs that option.

**Test.** `test_a_reference_to_a_stored_item_is_refused_with_its_remedy` in `tests/api/test_chat_answers.py`.

**Cost.** None.
