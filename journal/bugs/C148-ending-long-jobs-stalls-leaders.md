# C148: long jobs that timed out together stalled every leader in turn

**Found by** an independent tester of the record of requests (a model).

**How it showed.** With 800 overdue jobs of 7 MB, each new leader froze for 13 s and was deposed before it had sent anything.

**Cause.** Failing a job unpacks its outputs to count their tokens, and all were failed in one turn of the loop.

**Fix.** Time-outs and cancellations fail at most 16 MiB of large jobs in a tick, and as much of small ones. Counts in each record's header would spare the unpacking, but not for jobs that are already stored.

**Tests.** `test_ending_long_jobs.py` and `test_long_waits.py` in `tests/leader`.

**Limit.** At 320 MiB a second, the last of gigabytes of such jobs time out more than 10 s late, as in J10.
