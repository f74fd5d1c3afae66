# W123: a cut tool call became a whole one, and an agent ran it

**Found by** the independent tester of clients and protocols (a model).

**How it showed.** On the Messages API, `clear_grades({"assignment": "week-` came with the input `{}`, and Pydantic AI ran it with its default.

**Cause.** The reply put `{}` in place of arguments that did not parse.

**Fix.** `Outcome`, from which all three protocols word their replies, leaves a cut call out. See [the decision](../tool-calls-and-results.md).

**Test.** `tests/api/test_same_conversation.py`.

**Cost.** A caller who wants the cut text must read the job.
