# T15: tests were loosened after they failed, or passed by asserting a loss

**Found by** a reading of the project's history (by a model). An independent reviewer (a model) then checked each change, and ran the old form where the code still allows it.

**How it showed.** A limit, wait or workload changed in the commit after a failure. Three expected failures accepted any result, and three tests passed only if a commit was lost.

**Cause.** The author of a change also judged whether the test that it broke was wrong.

**Fix.** It is partial: [some routing tests](#still-open) are not restored.

## Restored

Each of these passes in its stricter form.

| loosened in | test | what it requires again |
| --- | --- | --- |
| 7b1e2bb3 | `test_long_jobs_of_clients_that_wait_for_their_answers_stay_on_time` | No refusal, and over 99% on time. It measures 100%. |
| aad3b120 | `test_a_judge_that_likes_decoys_as_well_is_soon_left_alone` | Gradings are under 5% of recent requests. They measure 0.5% and 4%. The later form stays as a second test. |
| e8d9d345 | `test_every_router_accounts_for_every_job` | Misses under 0.45 |
| 230427bf | `test_an_outage_fails_no_job_and_hides_none` | All three nodes answer 503. Both survivors refuse a repeat, and list new jobs. |
| c50489f0 | The simulator's rule "a deleted key says so" | It holds before partitions are added too. The test of planted bugs already turns it off for itself, so the exception had no purpose left. |

## The old form was wrong

| changed in | why |
| --- | --- |
| 4683dc41 | It required 503 from a list by tag during an outage, but a node that has the index in memory can answer rightly. The test requires 503 or all six jobs. It asks only the node that was refilled. |
| 80fdb206 | It replaced the only node in one change. Since 5da0b92e the manual has said that a change must keep a current node. |
| cf3ad09e | The test deletes one node's archive and another's log. Unless it waits for the second's archive, it may destroy every copy of a job. |
| e1c5e418, ce8faf5b | They wait until jobs that ended *during* a backup are archived. No promise puts those jobs in the backup, and the test is about an archive that is ahead of its log. The wait creates that state. |
| c6a1520c | A node that refills from the log's tail counts a deleted job's label, as `docs/results.md` allows. The test is about a refill from an archive, and the wait makes it one. |
| 229790ce | The limit of ten is for one job's requests. In the one case that differs, the job has eight, and six servers get one control request each. The test limits those separately. |
| 7d3158a8, and [T3](T3-loosened-routing-tests.md)'s separation | One seed's separation has a deviation of 0.2, so the old limits tested the seed. The form of 0.5.0 still fails, with 1.888 against 1.9. The mean of six seeds has a tighter limit than one seed had. The figures over many seeds are the authors', and were not measured again. |

## Expected failures

- The marks for C82, C54, J10, B8 and L53 use `support/open_bugs.py`. Only the breach that a mark names counts as expected, so any other failure fails the run. Their limits and workloads are unchanged.
  C82, C54 and J10 depend on timing, so they may still pass.
- Three tests in `tests/consensus/test_limits_of_recovery.py` required that a commit be lost. They now require that it be kept, or that the nodes wait. Each is a strict expected failure of L11, and fails with that loss.

## The checker

- B86's excuse for a slow node in `/v1/pool` went with [T14](T14-checker-excused-too-much.md).
- T10 changed a planted bug and its schedule, and no check. It stays.
- T13's false report of a stuck job can only fail a run, and so hides nothing. It stays.
- T14's new kinds of call came with three excuses that were wider than they needed to be. Any status up to 304 passed, `/v1/traffic` could give any error, and a proxy's repeat could be refused in any way if some tenant had a quota.
  Now only a conditional read may get 304, `/v1/traffic` is checked like any call, and a quota excuses only a 504 to a caller whom it may bind.
- T14 raised the metered tenant's quota from 15,000 to 70,000 tokens, as the servers now count whole prompts. It is still reached: one run had 3,308 refusals.

## The light tenants' queue

`test_a_floods_queue_drains_beside_many_light_tenants` passes again in its old form. Over half of the queue was late jobs from the flood's first minute, which new short jobs kept passing.
A new job must now be shorter than the cut-off by a factor of 1.6.

| | queue after 240 s (limit 80) | the flood's jobs on time (at least 2,200) |
| --- | --- | --- |
| A factor of 1.3, as it was | 138 | 2,548 |
| **1.6** | 73 | 2,418 |
| 2 | 42 | 2,331 |
| Late jobs get 3, 6 or 10% of the pool, not 1% | 111, 107, 84 | 2,478, 2,418, 2,332 |
| Late jobs are not put further back | 94 | 2,468 |

In the routing benchmark's ten overloads, 1.6 misses 1.000 ± 0.001 times as many jobs, and refuses 9.3% in place of 8.8%. A factor of 2 misses 1.006 times as many.
The queue swings by about 20 jobs, so the test's one look at it has little slack.

## Still open

These concern the quality of routing. Nobody has shown that their old forms were wrong, and the router has not been changed to pass them.

| test of an earlier release | today |
| --- | --- |
| `test_quality_waits_for_a_model_that_is_too_slow_for_the_default` | It fails, since the default gives the slow model a share of 1.0 against 0.4. Its replacement uses a slower model. Those jobs need about 160 s of their 300, so the new choice may be the better one. |
| `test_the_router_misses_fewer_jobs_than_the_best_rival` | It cannot run, since the tuned rivals went when the benchmark was rebuilt. |
| The pair on weak scores | They went with the code that discarded such scores, and were not run. |
