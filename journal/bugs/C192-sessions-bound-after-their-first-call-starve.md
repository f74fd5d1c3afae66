# C192: sessions that were bound to one model after their first call starved (partly open)

**Found by** the independent tester of upgrades (a model), in the fix of C154. Release 0.6.0 has it too.

**How it showed.** Each session had a free `plan` call and seven `solve` calls with `max_model: small`. With room for about 150, about 490 of 520 were admitted, and 5 or 6 were on time.

**Cause.** Admission took a session's later calls to have the first one's bounds. That call found room on another model, and no later call is refused.

**Fix.** Routers learn the bounds of later calls along with their kinds, for each tenant and workflow. If three quarters of the sessions meet a bound, a first call is charged the queueing of those steps. A model with a free slot adds nothing, and the wait is scaled by the tenant's share as any other is.
Such a session does not overflow to a paid model that its later calls may not use. Without that rule, all 260 sessions of the scripted test were admitted and late.
On a real node, the tester's case now has 152 on time, 364 refused and 4 unfinished.

**What failed.** We first kept the mean of the last 32 calls, and ignored it after an idle minute. But refused sessions teach nothing, so while `small` stayed full, a workflow that had dropped its bound still had 38 of 40 refused over two minutes later. The counts now halve every 10 s, and in that test none is refused after a minute.

**Cost.** None on the tuning worlds, whose steps have no bounds. Each figure is one run on the virtual clock.

| missed | before | after |
| --- | --- | --- |
| `keelhaul bench routing --alone --rows overload --worlds 0-3` | 43.0% | 43.0% |
| `benchmarks/routing/sessions.py`, sessions in worlds 0 to 2 and three partitions, load 0.95 | 19.8% | 19.8% |
| The same, load 2 | 39.3% | 39.3% |

A first call cannot show whether its session is one of a workflow's few free ones, so in an overload those are refused with the rest. In a scripted pool with 12 bound sessions to each free one, the free ones on time fell from 20 to 6, and the bound ones rose from 0 to 76.

**A regression, fixed.** The independent tester of clients (a model) sent sessions whose last call took `large` 10 s. While a batch filled that model, 29 of 45 were refused, though all would have been on time.
As soon as a later step had any queue, its run time on the slow model was charged as queueing too. Bounds were also learned from calls with a deadline of their own, and from background ones.
Those now teach none, and a slow run only shrinks the patience for queueing in proportion, to no less than a third. On a real node, both of the tester's cases then had 45 on time.

Each figure is one run of the test's `Reviewers` on the virtual clock. The overloads offer 180 sessions, at two and a half times the room.

| what is charged | refused beside a batch, of 45 with deadlines of 14, 20 and 30 s | on time and late in an overload, 14 s | the same, 20 s |
| --- | --- | --- | --- |
| Nothing, as in 0.6.0 | 0, 0, 0 | 0, 180 | 0, 180 |
| Queueing and run time | 30, 30, 32 | 65, 4 | 69, 0 |
| Queueing alone | 0, 0, 0 | 18, 57 | 46, 31 |
| Queueing, with patience shrunk to at least a tenth | 23, 0, 2 | 65, 7 | 74, 0 |
| **To at least a third** | 0, 0, 2 | 44, 29 | 74, 0 |

**A second regression, mostly fixed.** The independent tester of budgets and sessions (a model) still had sound sessions refused while a batch filled their later calls' model. A full model always seemed to have a queue, though the batch gives up each slot that it frees.
Slots that run jobs which are due after the session now count as room for its later calls. The scripted overloads end as before, and one beside a batch has 28 on time, against 29.
Each figure is one run on a real node. 0.6.0 refuses none, and no admitted session was late.

| later calls, slots, deadline | refused before | after |
| --- | --- | --- |
| 4 of 2 s, 8, 14 s | 6 of 27 | 0 |
| 2 of 3 s, 8, 12 s | 6 of 45 | 2 |
| 6 of 1 s, 8, 12 s | 4 of 45 | 0 |
| 1 of 2 s, 4, 6 s | 9 of 54 | 1 |
| 1 of 10 s, 16, 14 s | 3 of 45 | 0 |
| 1 of 10 s, 16, 20 s, with random arrivals and no batch | 3 of 110 | 3 |

**Still open.** A passing queue is taken to last for all of a session's later calls, so a few sound sessions are refused near capacity. With random arrivals at 75%, three calls of 2 s and a deadline of 12 s, that was 8 of 70. A smoothed queue might tell a burst from an overload, but we did not try one.

If under three quarters of a workflow's sessions are bound, they are admitted and starve as before: with 5 bound to 3 free, 6 of 100 are on time. The first attempt did count the bound at 8 to 3. Bound sessions on time rose from 0 to 42, but free ones fell from 50 to 20, though there was room for them. So a lower share only moves the harm, and the first call would have to say what follows.
By reading, a bound is also not learned if a router sees under about one such session in 10 s, or if it comes only from the length of later prompts.

**Tests.** `tests/routing/queueing/test_sessions_bound_later.py`. `test_an_overload_of_them_is_refused_among_many_free_sessions` is an expected failure, as is the stricter case of `test_slots_that_a_batch_fills_count_as_room_for_later_calls`.
