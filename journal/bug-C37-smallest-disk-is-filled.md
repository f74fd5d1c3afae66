# C37: the smallest disk is filled to its last byte (open)

**Found by** the second independent tester of this round's fixes to storage and consensus (a model).

**How it showed.** With disks of 50, 200 and 200 MiB, plain load filled the first. Another node then crashed, and could
not recover.

**Cause.** A minority's disk stops no job, and a follower stores all that it is sent. Once full it cannot save another
node's start, so it counts as down.

**Fix.** None yet, and none was tried. A follower would have to stop taking entries at its last reserve and still save
its state, which is a change to replication that should be modelled first. Until then, give nodes disks of one size, and
act on the warning that one is nearly full.

**Test.** `test_a_node_recovers_from_a_crash_beside_one_whose_smaller_disk_has_filled` in
`tests/disk/test_small_disk.py`, which is expected to fail.

**Cost.** None.
