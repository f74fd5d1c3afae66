# T19: a review of changed tests, promises and new files

**Found by** an independent reviewer (a model), who wrote none of the changes since d722b762.

**How it showed.** No test had been loosened to hide a failure. One checker had grown lax, one fix cancelled sound jobs, and nine known issues had no test.

**Cause.** Each author had judged their own change.

**Fix and tests.** They are below.

## Tests that were changed

| test | verdict |
| --- | --- |
| The chaos recorder, and the stories' mock | Too lax. They took any unstreamed request for filler, so one with a job's text would have escaped the checks of refused and ended jobs. Both changes went with the [probes](W164-small-count-hides-a-cut-prompt.md). |
| `test_a_worker_that_never_answers_only_delays_the_other_partition` | The old one was wrong. It had three of four nodes go on without a late worker, which is the very state in which that worker knows of two old disks. Its limit of 9 s stays for the case with all in reach. |
| `test_two_nodes_that_each_have_one_old_log_recover_if_all_are_in_reach` | The old one was wrong, since two snapshots beside a lagging node look the same. But its successor had another set-up. The old set-up is back, and must wait. |
| `spec/rollbacks.pml`, `spec/replication.pml` | Stricter. No case was removed, and the check of later leaders covers more terms. |
| `test_wall_clocks_count_only_if_every_machine_was_off`, and the test of an outage's mark | As strict, with the same expected times. The case in which the others ran on is now in `test_clock_continuity.py`. |
| `test_a_time_out_says_what_held_the_job_up` | Stricter. A real refusal replaces a field that was set by hand. |
| `test_no_servers_in_a_planned_stop.py` | As strict. It now asserts which node it stops. |
| `test_restarts_under_different_items_do_not_add_up` | Merged into a test that asserts both things for every case. |
| `test_a_lenders_next_leader_learns_of_the_loan` | Stricter. No slot may be used twice. |
| `test_a_list_that_runs_out_of_time_says_why` | As strict. It also shortens a new limit. |
| `test_graph_stalls_on_an_executor_without_slots.py` | As strict. Its steps name the model that was the only one. |
| The tests of W194, K41, K46, B114 and B119 | The same assertions, or more. K46's is now heavy, so only the heavy run guards it. |
| `test_with_a_node_away_that_worker_is_waited_for_longer_unless_its_node_stops` | Only renamed, for C176. |
| The others | They lost a mark of an open bug, gained cases, or follow a changed signature. |

## Later changes to tests

A second reviewer (a model), who wrote none of them, read those since 03cb3163.

| change | verdict |
| --- | --- |
| C146's test cuts the other two nodes off from each other | Right in intent, since a cluster that has finalized may bar a roll-back. But `cut` takes pairs and was given names, so it cut `n` from `2`, and the race was still there. It now cuts the link, and C146 showed in three runs of three. |
| J159's test waits 2 s before its jobs come | **Loosened.** Without the wait the jobs get their slots, but the graph moves with no need. That happens if they come within 1 s of the runner's joining, while each job still counts for every model. The old set-up is back, as an expected failure of J82, beside the new one. |
| C125 is marked open | Right, since it shows. But one refusal excused any other reply in the same run, even a 404. Those now fail the test. |
| Two cases of J157 are marked open | Right: J164 took back what made them pass, and their workload is the same. But the mark kept their check of the money from running. `test_the_losses_end_and_the_waiting_steps_say_why` now has both cases. |
| K46's case of one node is marked open | Right. Its fix was undone, and the assertion is the same. |
| `leaked-reservation.patch` | Only a line of context changed. |
| The others | They only gained cases. |

A third reviewer (a model) read those since 1ff7e276.

| change | verdict |
| --- | --- |
| [T20](T20-stories-expect-the-old-bound-on-a-stop.md)'s bound on a stop | **Too lax by up to 5 s.** A commit now counts no later than the next step's first request. |
| W214's test | **It had dropped three cases.** They are back and pass, and the bug's remainder got an expected failure. |
| C125's wider breach | **It could excuse refused reads,** where only lists are known to be refused. Reads now fail the test. |
| T23's pause, T24's run, the tests of W210 and W215, and the stand-in for the kubelet | Right. |

A fourth reviewer (a model) read those since 7cc08b81.

| change | verdict |
| --- | --- |
| [T20](T20-stories-expect-the-old-bound-on-a-stop.md)'s last step is now the job's, not the last that was asked for | Right. Such a step does begin the drain again, and both sides of the bound are tested. |
| [T21](T21-a-stale-request-seemed-a-move.md)'s stale request | Right. 0.6.0's guarantees allow it, and the other runs are still compared. A record does not show who held a job, so any machine that slept as that entry says is excused for 1 s. |
| [T25](T25-the-simulators-checker-crashes.md)'s checker | Stricter. The old one crashed on a sound commit. |
| Two more tasks whose refusal the simulator allows | Right. Only a `Problem` is allowed, and the request that made the read still gets it. |
| [T26](T26-races-in-tests.md): the woken node's calls are repeated | The old one was wrong, since such a node may refuse. The new one checks all 24 sessions. It failed without W227's fix in two runs of two, and without C177's in one of one. |
| T26: C146's test may skip | Right. It skips only if a node has saved the new protocol, and the promise ends there. On crowded cores the bug showed in four runs of four, with no skip. |
| T26: W216's set-ups, and the waits for a relay's lag | As strict. The assertions are the same, and both of W216's cases showed it. |
| [T30](T30-a-batch-with-a-deadline-it-cannot-meet.md)'s deadline | The old one was wrong: 10,240 items of 60 s take 76,800 s on 8 slots. The new one fails without C142's fix. |
| C193's test yields once | Stricter, since it is no longer excused on any Python. It fails without the fix. |
| C194's exact causes | Stricter. Each test now has a full disk and an I/O error. |
| W214's cases | None was dropped. The five that were expected to fail now pass. The two that are now marked are new, and the known issue has both. |
| W214's two random tests except some calls | **Loosened.** The old assertions were right: jsonschema rejects each such call, and in the first test so does pydantic. The fix that spares mended calls lets 43 of 331 through there, and 18 in the second test. The old demand is back as an expected failure of W214, and no more than those counts may pass. |
| W240's test, and C192's pool with a number of slots | As strict. The case before `finalize` is new, and the default is the old number. |
| [C195](C195-pricing-time-outs-stalled-a-leader.md)'s test was replaced with its limit | Right, since the old limit let an outage through. But small jobs no longer have a share of their own, which B176's known issue says, and no test sees that a partition uses the limit. |
| B170 is marked open again | Right. Its fix was undone, and the assertion is the same. The mark now lets the test pass, which it did not before. |
| C192's measure of lateness | The same verdict for every session of the old tests, with both measures computed side by side. |
| B172's test waits for the first claim | As strict. The mistyped prefix needs that, and the limit of 60 s stays. |

## Do the tests fail without their fixes?

Each fix, or each part of one, was undone in a copy of the source.

| fix | result |
| --- | --- |
| W216, C175, W219, W225, W227, J159, C171, C172, B158, B159 | Their tests failed. |
| J160 | The case of one slot failed. That of three passed, in one run. |
| W218 | The list's bound and the row's each failed a test. No quick test saw whether a session asks for that bound, or lists at all while an unread call keeps it alive. `test_a_session_is_found_idle_or_busy_with_no_list_of_old_jobs` fails without either. |
| W224 | The kept slot and the router's report each failed tests. None saw whether a running background step gives way. `test_a_background_step_on_the_last_slot_gives_way_to_steps_that_have_a_choice` fails without that. |
| L133, J180, J181, J182, J183, W214, J144, W215, B173, B175, B177, C194, C195, C198, B161, B176, J176, W232, W238, W239, W240, B180, B181, C192 | Each failed a test when it was undone. Only heavy tests guard B177, J183, the follower's call of B175's trial, and the stop's call that gives B180 its time. |
| Parts of those that no quick test saw | L133's wait begins again with each real write, J176 accepts a job once its balance comes, W232 takes a late refusal off once, C198 is told which jobs are large, and C194 hides no other cause of being unready. Each now has a test that fails without it. |

## Promises

| promise | verdict |
| --- | --- |
| A stop takes at most `drain_s` + 4 s ([B109](B109-stop-breaks-a-workflows-chat.md)) | Weakened, and forced: a direct client's chat cannot outlive its connection, so this or "breaks no chat" had to give. The changelog says so. The runbook named the workflow's `timeout_s` as the bound, but a caller may set up to 30 days, which it now mentions. |
| `recover` does not use the bucket ([W194](W194-one-key-two-jobs-with-a-bucket.md)) | Weakened. Reading the bucket is forced, since a stub cannot prove a match. Exiting is not: the node could serve and hold back those keys, which was not built. The changelog says so, and there is a way out. |
| A connected majority resumes ([L126](L126-a-disk-known-to-be-old-was-still-trusted.md)) | Weakened for a hung worker while a node is away. That is forced by the promise that a node which saw a later disk prevents the loss. The changelog says so. |
| A node in reach that saw a later disk prevents the loss ([C176](C176-one-hung-worker-stopped-every-node.md)) | Narrowed again: a worker that hangs for 20 s counts as out of reach. That buys availability inside the fault model with a loss outside it, at six nodes or more. The two states look alike, so one promise had to give. Spin's `SIX` assumes a holder in reach, so only L126's expected failure shows the loss. |
| What "in reach" means ([L128](L128-a-snapshot-from-before-finalize-served-alone.md)) | Narrowed to 2 s and a shared secret. That is no fix, so L128 stays open, and its test asserts the wider promise. |
| A judge's grade in a planned stop ([W215](W215-a-planned-stop-committed-poor-drafts.md)) | Every step that ends during a drain goes ungraded: 8 of 8, against none without the stop. It is open. |
| A node that saw a later disk prevents the loss ([L133](L133-an-idle-witness-forgot-a-later-disk.md)) | Not if it crashes before it has saved that. Only the journal said so. The simulator shows the loss, which now has an expected failure. |
| A judge's grade in a planned stop ([B180](B180-a-stop-lost-outputs-that-queued-for-a-grade.md)) | Outputs that the stop has no time to grade go ungraded, as do chats with long steps. Losing the output was worse. It belongs to W215. |

## The files `tokens` and `hang-ups`

These ran on real nodes, with two partitions where a release changed.

| check | result |
| --- | --- |
| 0.6.0 starts on the folder, with a torn draft too | Yes, with one node and with three, and with no warning. |
| `backup` and `recover` by either release, and a single node's `restore` of either's backup | They work. Backups leave both files out. |
| One node of three cannot write, cannot read the files, finds garbage or folders there, or hangs | It stays up. The quota holds, and a hang-up is still cancelled. |
| Stale `tokens` after a rollback and a new upgrade | The tenant was refused within its minute, and not after. |
| Stale `hang-ups` | **It cancelled a sound job,** also with no rollback. [K46](K46-lost-hang-up-and-decimal-nan.md) tells of the fix, and of why the file was then removed. |

## Known issues

L126, L128, W214, W215, J144, B8, B109, B115 and K41 now have expected failures, and K46 has one again.
J10 got one later. C102 needs hours, and K56 and K59 were seen once, so those three have none.
