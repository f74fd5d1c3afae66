# B135: a job ran 4,608 items

**Found by** the independent tester of costly inputs (a model).

**How it showed.** Listed items were appended after ones that had come from an output.

**Cause.** The append counted only listed items.

**Fix.** It counts both.

**Test.** `tests/jobs/test_outputs_read_by_many_steps.py`.

**Cost.** None.
