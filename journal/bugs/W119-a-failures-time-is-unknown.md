# W119: most of a failed job's time showed as unknown

**Found by** an independent tester (a model), before any release.

**Cause.** The leader made its own record of an executor's failure, with the spans that it had last heard, and dropped those that came with it.

**Fix.** It keeps them.

**Test.** `test_a_failure_keeps_its_executors_account_of_the_time` in `tests/leader/test_summaries.py`.
