# W7: a response called a cut tool call completed

**Found by** the first independent review of the connectors to model servers (a model).

**How it showed.** An agent would run it.

**Cause.** Every call had that status.

**Fix.** The last call is `incomplete` if the step that gave the answer reached its limit.

**Test.** `test_a_cut_call_is_not_called_completed` in `tests/api/test_chat_answers.py`.

**Cost.** None.
