# W122: a tool's result was given as the answer to another step's call

**Found by** the independent tester of running steps (a model).

**How it showed.** Two parallel steps each got a call `call_0`. The joining step was told that one file's tests had failed, when it was the other's.

**Cause.** The prompt took the latest call with that id among all that the *reading* step sees.

**Fix.** An executor gives each call an id that no other in its job has. For stored jobs, a result answers the call that its *own* step sees, and is refused if parallel ones fit. See [the decision](../tool-calls-and-results.md).

**Test.** `tests/jobs/test_tool_results.py`.

**Cost.** A program that guesses a call's id, and does not read it, is refused from the second call on.
