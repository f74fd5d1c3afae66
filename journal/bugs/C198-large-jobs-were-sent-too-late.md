# C198: a flood of large jobs on narrow links left callers in doubt

**Found by** a run of the heavy tests. `test_a_flood_of_text_gets_busy_after_a_growth` got 54 replies of `outcome_unknown` among 1,889.

**Cause.** Such a job waits for a read index at its gateway, for room at the leader, and then for a commit or another read index. The last two took 4 to 6 s. A request that finds its gateway's CPU queue full has only 6.5 s in all, and the gateway sent it on however little was left. Whether the test's first 300 requests filled that queue was chance.
We traced this in other runs, since the failed run left no timings.

**Fix.** After a read index of over 0.75 s, `gateway/intake.py` refuses a large job with `busy` if it has under 6 s left. Repeats still pass, and so do small jobs and those that never waited.

| with the first 300 requests made to find the queue full | in doubt | accepted |
| --- | --- | --- |
| before, 3 runs | 129 to 175 | 296 to 321 |
| after, 6 runs | 0 | 306 to 356 |

**Cost.** A fail-over looks like a slow read index. If one process has over 51 of a tenant's jobs on their way to that partition, further large ones get `busy` once they have under 6 s left.

**Not chosen.** Judging by how long the leader's last refusal took misses the first wave, which is sent before any refusal has returned.

**Tests.** That one, unchanged, and `test_a_large_job_is_not_sent_into_a_long_queue_with_too_little_time`.
