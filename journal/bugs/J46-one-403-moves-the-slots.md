# J46: one job's 403 cost an executor its slots for ten minutes

**Found by** a developer or tester of the fix of J30 (a model), by reading, and left as a lead.

**How it showed.** On a virtual clock, a runner with a key of its own stayed idle after a server had refused one job with 403, as a content filter does.

**Cause.** Every denial was taken to be about the key, and an executor with no slots is never served.

**Fix.** 403s that all went to one job count for 30 s, in which that job is tried elsewhere. A second job's denial, with nothing served in between, counts in full.

**Test.** `test_a_403_costs_the_slots_for_long_only_if_another_job_gets_one_too` in `tests/executor/test_older_files.py`, which failed without the fix.

**Cost.** Where an old key gets 403, a second job meets it before the executor stands aside for long.
