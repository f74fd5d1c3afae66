# J29: a background batch cut off a runner on a narrow link

**Found by** the independent tester of the fixes to routing (a model).

**How it showed.** At 10 Mbit/s, 200 large background jobs made 250 to 270 requests.

**Cause.** The leader sent a whole window of jobs at once. Its pings queued behind them for over 5 s, so it gave
the runner up and handed the jobs out again.

**Fix.** A remote executor gets no more background jobs while 1 MiB of them has not been followed by an echoed
ping. Pings go every 0.25 s meanwhile.

**Test.** `test_a_batch_of_large_background_jobs_does_not_cut_off_a_runner_on_a_narrow_link` in
`tests/leader/test_background_queue.py`, which failed before.

**Cost.** By calculation, a remote executor gets at most about 4 MiB of packed background jobs a second. Normal
jobs are not held back.
