# C195: pricing large jobs that had timed out stalled their leader

**Found by** the independent tester of operators' tools (a model), as a lead in the fix of [B161](B161-time-out-in-a-fail-over-names-no-cause.md). No release has it.

**How it showed.** When 1,000 long documents timed out in a fail-over, the last was 6.8 s late. On 0.6.0 it was 0.6 s late.
The tester of budgets and sessions then showed an outage: 200 background jobs of a megabyte deposed leader after leader, 27 times. With the fix that case had no change of leader, and its last sampled time-out came 0.9 s late.

**Cause.** To name a spent budget, the leader unpacks a job and builds its prompt. That takes about 15 ms for a megabyte of Russian. B161 had no limit of its own, and [B176](B176-more-time-outs-name-no-budget.md) limited jobs but not bytes.

**Fix.** A process spends at most 0.1 s of CPU on it, and the job that passes that mark, and then none for the rest of half a second. The other jobs time out with no cause named. The limit is outside the leader, which reads no clock.

**What failed.** We first let the leader price 4 MiB of unpacked requests in half a second. That mended the cases above. But the same tester then sent 400 small jobs whose prompts quoted their input 60 times, and they cost 43 to 50 changes of leader. A request's size does not say what pricing it takes.

With the limit in CPU time, that case had no change of leader on three real nodes, and its last time-out came 0.2 s late.

The table's "after" is that first attempt. These are single runs of one scripted leader with the real pricing, in seconds of CPU on a crowded machine. The jobs are background ones with one cut-off.

| jobs, and characters each | longest tick: no pricing, before, after | last time-out late by | still name the budget |
| --- | --- | --- | --- |
| 1,000 of 400,000 | 0.01, 0.55, 0.14 | 2.3, 20.9, 2.7 | 30 |
| 600 of 200,000 | 0.03, 3.47, 0.11 | 0.4, 6.0, 0.5 | 12 |
| 600 of 20,000 | 0.01, 0.60, 0.15 | 0.2, 0.8, 0.3 | 113 |
| 5,000 of 3 | 0.05, 0.08, 0.08 | 0.3, 0.3, 0.3 | 500 |

**Test.** `test_a_process_spends_little_time_at_once_on_pricing_time_outs`.
