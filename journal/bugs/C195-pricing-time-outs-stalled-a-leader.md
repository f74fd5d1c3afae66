# C195: pricing large jobs that had timed out stalled their leader

**Found by** the independent tester of operators' tools (a model), as a lead in the fix of [B161](B161-time-out-in-a-fail-over-names-no-cause.md). No release has it.

**How it showed.** When 1,000 long documents timed out in a fail-over, the last was 6.8 s late. On 0.6.0 it was 0.6 s late.
The tester of budgets and sessions then showed an outage: 200 background jobs of a megabyte deposed leader after leader, 27 times. With the fix that case had no change of leader, and its last sampled time-out came 0.9 s late.

**Cause.** To name a spent budget, the leader unpacks a job and builds its prompt. That takes about 15 ms for a megabyte of Russian. B161 had no limit of its own, and [B176](B176-more-time-outs-name-no-budget.md) limited jobs but not bytes.

**Fix.** Every pricing passes one limit: 500 jobs and 4 MiB, unpacked, in half a second. Large and small jobs each have that much. The rest time out with no cause named.

These are single runs of one scripted leader with the real pricing, in seconds of CPU on a crowded machine. The jobs are background ones with one cut-off.

| jobs, and characters each | longest tick: no pricing, before, after | last time-out late by | still name the budget |
| --- | --- | --- | --- |
| 1,000 of 400,000 | 0.01, 0.55, 0.14 | 2.3, 20.9, 2.7 | 30 |
| 600 of 200,000 | 0.03, 3.47, 0.11 | 0.4, 6.0, 0.5 | 12 |
| 600 of 20,000 | 0.01, 0.60, 0.15 | 0.2, 0.8, 0.3 | 113 |
| 5,000 of 3 | 0.05, 0.08, 0.08 | 0.3, 0.3, 0.3 | 500 |

**Not chosen.** A limit in CPU time would fit every shape of job, but the leader reads no clock, so that its runs can be replayed.

**Test.** `test_a_leader_looks_for_the_obstacles_of_few_large_jobs_at_a_time`.
