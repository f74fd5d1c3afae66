# J6: a partition whose servers were dead could not use the rest

**Found by** the first independent review of execution (a model).

**How it showed.** Its jobs timed out beside idle servers.

**Cause.** Each partition had slots on a part of the servers only.

**Fix.** Each has slots on every server. This is only partly fixed: where a server has fewer slots than there are
partitions, each partition still depends on some of them.

**Test.** `test_a_partition_can_use_whichever_servers_are_up` in `tests/leader/test_slot_assignment.py`. The test
after it shows what remains, and is expected to fail.

**Cost.** Every partition watches and probes every server. That was not measured on a large pool.

**Options.** A partition could use a slot that is not its own, but then a server gets more than its slots. Lending
needs messages between the partitions' leaders, which do not exist.
