# C21: cancelled jobs stayed in memory

**Found by** the independent tester of the main job under stress (a model).

**How it showed.** 800 MiB after 600 large jobs that were cancelled in a second attempt.

**Cause.** Only a commit broke the cycle from a step through its drafts. The fuzzer then found that timers, and
servers that had left, kept steps too.

**Fix.** All of these let go when the job ends.

**Test.** `tests/executor/test_no_cycles.py`, and `tests/routing/test_random_events.py`, which runs with the
collector off and requires every job to be freed.

**Cost.** None that was seen.
