# J10: a batch's time-outs were 18 s late

**Found by** the first independent review of execution (a model), and of stress.

**How it showed.** 70,000 jobs with one cut-off.

**Cause.** A leader failed at most 200 in a tick.

**Fix.** It fails up to 2,400, and the finder's test passes. This is only partly fixed: each job takes a record, so
the leader's CPU sets the pace. On four cores of a busy machine, the last of 200,000 ended 12.9 s late, or 14.3 s
at 1,500 a tick (one run each). The promise is 10 s.

**Test.** `test_a_batch_with_one_cut_off_times_out_at_over_ten_thousand_a_second` in
`tests/leader/test_background_queue.py`. `test_the_largest_batch_times_out_within_ten_seconds_of_its_one_cut_off`
in `tests/operations/test_jobs_beside_trouble.py` is expected to fail.

**Cost.** Ticks of about 0.1 s while a batch times out.

**Options.** One record for many jobs would not spare each replica the work of making their rows.
