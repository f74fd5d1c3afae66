# W127: an accepted tool result failed the job, with an untrue reason

**Found by** the independent tester of admitted faults (a model).

**How it showed.** A result without `needs` got 200, and the job failed with "No earlier step made the tool call".

**Cause.** The append searched all outputs, and the executor only those that the step sees. A submit had a third rule.

**Fix.** All three ask `jobs/tool_results.py`. The append gets a 422 that names `needs`, also while other steps run.

**Test.** `tests/jobs/test_tool_results.py`.

**Cost.** A second result for one call is refused. It used to reach the model as the user's text.
