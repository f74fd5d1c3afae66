# J10: a batch's time-outs were 18 s late

**Found by** the first independent review of execution (a model), and of stress.

**How it showed.** 70,000 jobs with one cut-off.

**Cause.** A leader failed at most 200 in a tick.

**Fix.** It fails up to 1,500. The finder's test passes. This is only partly fixed: each job still takes a record,
so the leader's CPU sets the pace, and 200,000 at once were not measured.

**Test.** `test_a_batch_with_one_cut_off_times_out_at_over_ten_thousand_a_second` in
`tests/leader/test_background_queue.py`.

**Cost.** Longer ticks while a batch times out.
