# C15: a paused node never caught up

**Found by** the independent tester of replication (a model).

**How it showed.** Beside 100 MB of unfinished jobs it served nothing for minutes, while the lead moved every 5 s.

**Cause.** A checkpoint held up its source's heartbeats. The leader then handed over, and the follower asked the next
one for another.

**Fix.** Arriving bytes keep both ends in reach, and no fetch is repeated while they come.

**Test.** `test_a_paused_node_catches_up_beside_100_mb_of_unfinished_jobs` in `tests/contract/consensus/test_slow_machines.py`.

**Cost.** None measured.
