# S96: one job with a deeply nested output froze two nodes of three

**Found by** the independent tester of costly inputs (a model).

**How it showed.** 255 steps with `for_each` over 1 MB of brackets silenced the nodes for a minute.

**Cause.** The depth took 64 passes, and each step parsed the output anew.

**Fix.** The depth takes one pass, and a job parses each output once, whichever steps and fields read it (`jobs/json_outputs.py`). A cache for each field alone would not do, since every step may name another.

**Test.** `tests/jobs/test_outputs_read_by_many_steps.py`.

**Cost.** An unpacked job keeps one more copy of each output whose fields it reads.
