# S77: a side request sent the job's next step to a forbidden model

**Found by** a review of the design, and an independent tester of running steps (a model).

**How it showed.** With a model of one slot and two partitions, that model got the prompt of a step that forbade it, three times in 90 jobs. If the job had ended, the request raised `IndexError` and kept the slot.

**Cause.** An exploration waited for the shared slot and outlasted its step. It was checked as the old step, but its prompt was built from the task, which had moved on. The error's path freed the slot only by failing the job, which had gone.

**Fix.** An attempt holds its own inputs and model. One check precedes every write, and an error closes the attempt through its router. See [the design](../checked-as-sent.md).

**Tests.** `test_audit_sends_the_next_steps_text.py`, `test_side_request_strands_a_slot.py` and `test_what_is_sent.py` in `tests/executor`, and `tests/backends/test_last_check.py`.
