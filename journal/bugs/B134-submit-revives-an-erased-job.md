# B134: a second `keelhaul submit` ran a job that had been erased

**Found by** the independent tester of costly inputs (a model).

**How it showed.** The same file and `--idempotency-key` brought the erased text back.

**Cause.** The client answers a 412 by starting another job.

**Fix.** The command asks it not to, and reports that job as refused.

**Test.** `tests/contract/cli/test_submit_after_a_deletion.py`.

**Cost.** To run a deleted job again takes another key.
