# B133: on the Responses API, reasoning never returned with its calls

**Found by** the independent tester of costly inputs (a model).

**How it showed.** The model's next request had none.

**Cause.** No item carried it.

**Fix.** See [W124](W124-reasoning-returns-as-the-user.md).

**Test.** `tests/api/test_same_conversation.py`.

**Cost.** As for W124.
