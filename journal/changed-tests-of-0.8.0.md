# A review of the tests that 0.8.0 deleted or loosened

Release 0.8.0 deleted about 4,500 lines of tests along with loans, shared slots, session books and mixed releases. This review read the deleted and changed tests against those of 0.7.0, and asked whether each promise was removed on purpose, is held by another test, or was left weaker. It found no fault in the product.

## Promises that were removed on purpose

The changelog lists each of these, so their old tests no longer apply.

- Time for which every machine was off no longer counts toward a session's age. Six old cases fail on the new code: sessions were 22 s and 308 s younger than those cases required.
- An idempotency key is scoped to its session.
- A chat with no key is cancelled after its node is killed, unless a proxy repeats it.
- Releases no longer run side by side, and there is no way back to 0.6.0.
- A loose tool's nested members are not checked, no step follows an unanswered call, the default output limit follows the context, and a live conversation runs at its home.

## Promises that were left weaker, and are tested again

| promise | what was missing | what holds it now |
| --- | --- | --- |
| No server gets more requests than its slots | The simulated pool trusted the executors' own counts. Its 25 cases without planted bugs passed with an executor that never closes a request. | The pool counts requests as a server would. That fault fails 16 cases. |
| The same, while servers come and go, or slots are fewer than partitions | The seeded cases went with `test_lending.py`, and the simulated pool had one fixed model. | `simulation/test_pool_changes.py` |
| Every partition gets the last live slot, servers that return are filled, and a wide job gets idle slots | The same. The simulated pool passed with a dealer that ignores wide jobs. | The same file |
| Only as many background steps give way as are needed (J182) | Its quick test went with shared slots. | The same file |
| A session's former home answers only once it has committed the `repartition` (C177) | Only a race between real nodes covered it. | `leader/test_sessions.py` |
| Each tenant has its own session ids | The test went with the session book. | The same file |
| A call that admission refuses sets no deadline, a deleted call's deadline outlasts a restart, and a repeat at a new home is no further call | The tests through HTTP were deleted. | `gateway/test_sessions_through_changes.py` |
| A recovery does not finalize an upgrade | The newer release no longer started on the recovered folder before the roll-back. | `membership/test_roll_back_before_finalize.py` starts it again. |

## Promises that other tests hold

Where the table names a fault, it was planted in a copy of the source, and that test failed.

| promise | test | planted fault |
| --- | --- | --- |
| A moved slot waits for its last request | `simulation/test_pool.py` | The dealer ignores requests on moved slots. |
| Background steps give way on a moved slot | `leader/test_background_queue.py` | The dealer never asks them to. |
| A waiting step finds a server that has recovered | `executor/test_recovered_servers.py` | Holders never trade. |
| A session's count, deadline and idleness | `leader/test_sessions.py`, `simulation/sessions.py` | A running call counts as idle. |
| An abandoned chat is cancelled, and a repeat may speak first | `leader/test_attendance.py` | Leases never lapse, or a new leader grants none. |
| Folders and backups of 0.6.0 open whole | `storage/test_full_stop_upgrade.py` | None. It keeps every old assertion. |
| A node that copies a log and wins keeps the clock | `consensus/test_recovery_after_a_start.py` | None. The seed now varies only until such a node wins, and every run checks the clock. |

The old `test_so_do_steps_on_slots_that_other_partitions_recall` fails on the new code, with 17 requests on 16 slots. That is the mock's error, since it counts a closed request until its next write. In one run that listed the server's sockets at each arrival, it had fewer connections with the 17th request than with the 16th. The replacement allows a brief excess, so the simulated pool now checks strictly that the close comes first.

## What stays weaker

- No test loses a session's call to a dying node just after a `repartition`. The simulator's sessions never repartition.
- The simulated pool never adds a partition. Only tests of real processes check for overfilling during a growth.
- The fuzz test of the stream reader plays 600 streams, where the old one played 1,000.

## A second review, of later changes

This one read every change to an existing test or chaos check from `6da77925` to `030e51e9`, and the routing tests from `26c6031d` on. Its author wrote none of them.

### Routing tests whose workloads changed in `30dd03f4`

The old tests of the first four rows fail on today's router. Each fault was planted in a copy of the source, and the new form failed.

| test | Was the old one wrong? | planted fault |
| --- | --- | --- |
| Long jobs are refused before short ones: the load's jobs have three steps, and not one | Yes. Its short job was as long as every job of the load, of which a third were refused. But see below. | Shedding takes every job for a mean one. |
| Requests on slots that have moved away: the first replies have 100 tokens, and not 1 | Yes, in what it counted. After replies of one token, 1,425 steps now wait for `large`, where 4 did. Both models stay full, and the last job ends at 38.4 s on both routers. | `load` counts `running` and not `taken`. |
| Predicted tokens: every kind of step is taught with one deadline | Yes. It taught brief steps with no deadline, and then sent them with the long steps' deadline, from which lengths are also learned. | `load` ignores the waiting steps' tokens, or the running ones'. |
| `quality` risks lateness: a deadline of 290 s, and not 300 s | Partly. At 300 s the job fits with 33 s to spare, and the default now takes the slow model for 57% of steps. At 280 s `quality` takes it for 70%. So the test holds only near 290 s. | Both preferences give a late answer the same worth, either one's. |
| A skewed scale: a mean of three seeds within 0.25, and not one seed within 0.3 | No, and it passes today, but the new one is stricter. The mean shift is 0.247, so that is a bias and not chance, and a small change to the router may fail it. | Histograms are trusted at any separation. |

**The first change hid a cost.** In the old workload, a surge of 40 s in which all jobs are alike, `30dd03f4` ends 788 jobs on time where its parent ended 849 (three seeds, each within 3 of that).
The new router refuses them with "takes shorter jobs first", though none is shorter. In a surge of 120 s the figures are 1,591 and 1,599. It has [since been fixed](overload-by-work-left.md#jobs-of-one-size).

### The stories' checks

| check | verdict |
| --- | --- |
| `trials` counts a session as one draw | The old one was wrong, and the new one also demands that a session's calls agree. With every trial removed from 12 recorded runs, it failed on all 12. |
| `jobs_advance` excuses a wait under 30 s for a full model | The old premise was false. But the new one counted only servers that had had a request, so it excused a router that never uses one. It now counts them all, and 36 recorded runs still pass. |
| `busy_has_cause` and `majority_serves` excuse a hurried job while any model is full | **Weaker than it need be.** See below. |
| `exits` allows for flowing streams, and `wrong_requests` for a shed request | Both follow the manual. Both sides of each bound are tested, and `busy_has_cause` still judges the refusal. |
| Three spoilers choose other victims, and the planted wall-clock time-out steps every clock | The same checks must fire. The scenario only gained a step. These were read and not run. |

In the plan `reloads`, `large` is three quarters full for 34 to 48 s of each run, which is about as long as its load lasts. So throughout that plan a job with a limit of 30 s or less may be told that it would queue, and any step of `large` may stand still for 30 s.
The five refusals in the 36 records were of three graphs with `for_each` and a time-out of 3 s. They could use any model, and `small` and `medium` were never three quarters full. Their cause was not traced.
One router's share of the slots may have been full, or admission may be at fault. Narrowing the excuse to the job's own models would fail those runs, so the cause must be found first.

### Other tests

- `Machines.call` waits out one refusal for up to 30 s: that of background work for want of CPU. So no test that uses it notices a needless refusal of that kind. The stories still demand a full core for each.
- The test of C125 knows five wordings of a list that ran out of time, and not two. Reads must still all succeed, and a refusal that blames only the bucket still fails.
- The tests of B178, C196 and one case of J82 no longer expect to fail, which is stricter.
- Two cases that expected no stem after reasoning now expect one, since that is a new feature. Three new cases hold its limits.
- The spread of homes is tested on `Homes` and not through the placer, with the same tolerance.
- The other changes are longer guards against hangs, new names, new arguments and added cases.

### Two changes that came after those

- A limit on rounds is judged by the mean of 16 seeds, and not by one (`469d9e63`). With a router that expects every allowed round, the first four seeds add 0.05 to 0.10 to the misses, against a bound of 0.03. The test now takes about 85 s of CPU.
- A job can no longer pose as a file, so its test stopped reaching the guard that keeps a job's ids within its tenant (`2d325e0c`). A job can still pose as a batch, which needs no tag. A new test does that, and fails without the guard.

The quota tests' probe, `is_refused`, was changed later and read separately. A quota now lets through a job that can use no token, so the probe gained a model's step that is always skipped. It still uses no token, meets the same check at the leader, and has the same limits and timing.
