# B48: a job that began by answering a tool call was accepted

**Found by** the independent tester of clients (a model).

**How it showed.** It got 202, and then failed as `rejected`. The manual promises a 422 where that is already
known.

**Cause.** Only appends were checked for it.

**Fix.** A submit is refused if only the client's own text comes before such a step.

**Test.** `test_a_step_cannot_answer_a_call_that_none_can_have_made`, which failed before the fix.

**Cost.** None.
