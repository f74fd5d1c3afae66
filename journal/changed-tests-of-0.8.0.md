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
