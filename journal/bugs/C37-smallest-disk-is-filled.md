# C37: the smallest disk was filled to its last byte

**Found by** the second independent tester of 0.5.0's fixes to storage and consensus (a model).

**How it showed.** With disks of 50, 200 and 200 MiB, plain load filled the first. Another node then crashed, and could
not recover.

**Cause.** A minority's disk stops no job, and a follower stored all that it was sent. Once a write fails, every later
one waits, so it could not save the other node's start.

**Fix.** A follower drops the entries and checkpoints whose jobs it has no room to keep (`disk/intake.py`). The protocol
allows for lost messages, so no rule of it changed. If a majority needs that node, it takes whatever its log can hold.
It says that it is nearly full, and tries again when there is room or after 30 s. Half of its ballast is kept for the
log.

**Test.** `test_a_node_recovers_from_a_crash_beside_one_whose_smaller_disk_has_filled` in
`tests/disk/test_small_disk.py`, which was an expected failure, and the tester's script.

**Cost.** Such a node falls behind, and may be sent a checkpoint in vain every 30 s.

**Options.** Calling the node `congested` below a floor would have been one line. But it would then never hear of an
expiry, and so never get its room back.
