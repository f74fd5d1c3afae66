# C128: each read of a job with skipped rounds froze its node for seconds

**Found by** the independent tester of costly inputs (a model).

**How it showed.** A job of 19 kB with 4,080 skipped rounds took 4 s to read, and one with large prompts 10 s.

**Cause.** A reader built each skipped round's whole inputs, to get one name.

**Fix.** It looks up only what `skip_if` names. An executor reads each prompt's names once.

**Test.** `tests/jobs/test_outputs_read_by_many_steps.py`.

**Cost.** None.
