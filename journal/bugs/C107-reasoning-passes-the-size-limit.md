# C107: reasoning beside tool calls escaped a job's size limit

**Found by** an independent tester of running steps (a model).

**How it showed.** One job reached 537 MiB, with a limit of 40.

**Cause.** The size counted outputs and tool calls, but not the reasoning that is stored and shown with calls.

**Fix.** It counts that too.

**Tests.** `tests/contract/jobs/test_reasoning_passes_the_size_limit.py`.
