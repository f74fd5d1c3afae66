# J6: a partition whose servers were dead could not use the rest

**Found by** the first independent review of execution (a model).

**How it showed.** Its jobs timed out beside idle servers.

**Cause.** Each partition had slots on a part of the servers only.

**Fix.** Each has slots on every server, if a server has as many as there are partitions. And where some model has fewer in all,
[one process runs every job](J6-more-partitions-than-slots.md), so a partition whose own servers are all down gets a slot on each of the
others and takes turns there. In other pools, partitions now [lend each other slots](../lending-slots.md).

**Test.** `test_a_partition_can_use_whichever_servers_are_up` in `tests/leader/test_slot_assignment.py`, and the test after it. `test_partitions_take_turns_at_the_only_server_that_is_left_of_a_small_model` in `tests/contract/operations/test_jobs_beside_trouble.py`
runs on real processes.

**Cost.** Every partition watches and probes every server. That was not measured on a large pool.
While slots are borrowed, each router takes them for its own, so it admits too much and `/v1/pool` counts them twice.

**What failed.** One process was also made to run every job in any pool of up to 256 slots whose servers had fewer slots than there are partitions. That closed
the gap for such pools, and was undone. All leaders must choose the same machine, so they take the first by name, and an independent tester of the fix (a model) showed the price:

- Behind a link of 2 s each way, that node ended 17 jobs where 190 had completed.
- With that node starved of CPU, over 300 of 450 jobs were refused where none had been.
- When leaders passed over a machine with slow round trips, they disagreed, and a server with one slot ran three requests.

Two other faults were mended. A starved executor reaches no server, so its slots moved to another worker, which overfilled the server in 2 runs of 12. And a machine with an old key then
kept the slots, since its other workers were never denied. A machine is now judged by its first worker, except for reaching servers, and only that worker gets shared slots.

**Options.** A partition could use a slot that is not its own, but then a server gets more than its slots. Lending between processes needs
the leaders to agree on who is starved and when a lent slot is free, and no message passes between them.
