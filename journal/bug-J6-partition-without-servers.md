# J6: a partition whose servers were dead could not use the rest

**Found by** the first independent review of execution (a model).

**How it showed.** Its jobs timed out beside idle servers.

**Cause.** Each partition had slots on a part of the servers only.

**Fix.** Each has slots on every server, if a server has as many as there are partitions. If it has fewer, and the whole pool has at most 256 slots,
[one process runs every job](bug-J6-more-partitions-than-slots.md). A partition whose own servers are all down then gets a slot on each of the
others, and that process keeps their requests within each server's slots. This is only partly fixed: in a larger pool of such servers, a partition still depends on its own.

**Test.** `test_a_partition_can_use_whichever_servers_are_up` in `tests/leader/test_slot_assignment.py`, and the test after it, whose large pool
is expected to fail. `test_partitions_take_turns_at_the_only_server_that_is_left_of_a_small_pool` in `tests/operations/test_jobs_beside_trouble.py`
failed before the second fix.

**Cost.** Every partition watches and probes every server. That was not measured on a large pool. In such a small pool, further runners stand by.
While slots are borrowed, each router takes them for its own, so it admits too much and `/v1/pool` counts them twice.

**Options.** A partition could use a slot that is not its own, but then a server gets more than its slots. One process cannot run a large pool's jobs. Lending
there needs the leaders to agree on who is starved and when a lent slot is free, and no message passes between them.

**What failed.** The new test at first overfilled the server in 2 runs of 12. A starved executor reaches no server, so its leader moved the slots to another worker
of the machine. The leader now chooses the machine, and then always its first worker. Between machines such a move can still happen, for the seconds until the starved one finds a live server.

An independent tester of this fix (a model) found two more regressions. A machine with an old key kept the slots, since its other workers were never denied. And the first node by name kept
them behind a link that took 2 s each way. A machine is now judged by its first worker, and passed over while its round trips take over a second. A shorter delay still adds to each step.
The two tests of shared slots in `tests/leader/test_slot_assignment.py` failed before that.
