# J10: a batch's time-outs were 18 s late

**Found by** the first independent review of execution (a model), and of stress.

**How it showed.** 70,000 jobs with one cut-off.

**Cause.** A leader failed at most 200 in a tick.

**Fix.** It fails up to 2,400, and the finder's test passes. This is only partly fixed: each job takes a record, so
the leader's CPU sets the pace. On four cores of a busy machine, the last of 200,000 ended 12.9 s late, or 14.3 s
at 1,500 a tick (one run each). The promise is 10 s.

**Test.** `test_a_batch_with_one_cut_off_times_out_at_over_ten_thousand_a_second` in
`tests/leader/test_background_queue.py`. `test_the_largest_batch_times_out_within_ten_seconds_of_its_one_cut_off`
in `tests/contract/operations/test_jobs_beside_trouble.py` runs 200,000 on a real node.

**Cost.** Ticks of about 0.1 s while a batch times out.

**A second attempt.** The leader no longer unpacks and repacks a background job that ends with no output, and looks for overdue ones twice a second. In one process that
took a time-out from 34 to 23 µs. It is kept, but is not enough. These are alternate runs of one node, on three cores of a busy machine, and include up to a second of polling.

| | jobs | the last was late by, s | CPU of the loop, s | of the busiest other thread, s |
| --- | --- | --- | --- | --- |
| before | 200,000 each time | 16.7, 12.4, 16.3 | 13.1, 9.8, 10.0 | 4.0, 3.7, 2.8 |
| after | 200,000, 200,000, 185,250 | 11.8, 11.9, 10.6 | 9.0, 8.5, 7.5 | 3.9, 3.5, 2.9 |

What is left is spread over the log, the ledger and the archive. Such a job's row is no longer compressed as a whole.

**After sealed segments and a cheaper leader** the test passed twice, on three busy cores. In the run that was timed, the last of 200,000 was 9.4 s late.
That leaves no slack, and a partition may hold 262,144, so the issue stands.

**The cap for each tick is not the limit.** In one more run on busy cores, with at most 200,000 jobs (they were not counted), the loop used 8.2 s of CPU and another thread 2.9 s.
The last job was up to 13.7 s late, and the loop had waited 4.1 s for a core. So it was seldom idle, and a higher cap would gain little.

**A third attempt.** A profile put a quarter of the time in making a `LiveJob` for each waiting job, only to drop it at the commit. A small job that has not started is now failed straight from the ledger.
A request that meets it meanwhile finds it ending. The sweep also no longer looks for the next time-out while it has overdue jobs in hand.

| 200,000 jobs, one node on two cores | the last was late by, s | CPU of the loop, s |
| --- | --- | --- |
| before | 7.8, 7.4, 7.9 | 5.9, 5.9, 5.7 |
| a prototype, in turn with those | 5.4, 6.0 | 4.1, 4.4 |
| as kept | 6.7 | 4.7 |

The prototype's third run ended in an error while other tests filled its cores. Its output was not kept.

**A fourth attempt,** after the test had failed once in six full runs of the suite. Release 0.7.0 was no quicker, so nothing had regressed.
A profile showed two other threads taking the interpreter from the loop: the archive's, and a checkpoint's, since the test's cut-off comes two minutes after the start.
The leader now fails up to 5,000 jobs a tick in one loop, and the ledger has a short cut for a failure. While 4,000 jobs have ended in the last 0.75 s, the archive and checkpoints wait, for at most 8 s (`disk/mass_endings.py`). A deletion or a lack of room ends that wait.

| 200,000 jobs, one node on two cores of a busy machine | the last was late by, s | CPU of the loop, s | of other threads meanwhile, s |
| --- | --- | --- | --- |
| 0.7.0 | 9.3 | 6.5 | 4.0 |
| Before | 9.3 | 6.6 | 4.0 |
| The cheaper loop alone: 12 µs a job in one process, in place of 21 | 8.1, 7.5 | 5.2, 4.8 | 4.3, 3.9 |
| With the wait too | 4.3 | 4.0 | 0 |

Encoding a checkpoint into pieces of 64 KiB, in place of one for each job, gained nothing: 0.14 s for 80,000 jobs either way.

**What stays.** The pace is about 50,000 a second for each worker, so several full partitions on one worker with one cut-off are still late. So may be a batch that is traced, or whose jobs have begun.
`test_the_full_partitions_of_one_worker_time_out_within_ten_seconds` is the expected failure. It has four full partitions in one process, with no disk, on a clock that follows their CPU time. Before the fourth attempt, its last job was 18 s late.
To end them all at one moment, a single record would have to stand for them, and reads, lists, the feed and deletions would each have to show jobs as ended before they have rows. That was not built.

**Options.** One record for many jobs would not spare each replica the work of making their rows. Refusing a batch past about 100,000 jobs with one cut-off would keep
the promise, but would turn away batches that finish in time, to save seconds for those that do not.
