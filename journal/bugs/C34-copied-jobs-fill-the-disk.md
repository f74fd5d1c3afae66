# C34: copied jobs filled disks that still held their old archives

**Found by** the second independent tester of 0.5.0's fixes to storage and consensus (a model).

**How it showed.** A read error passed on one node first. The others copied from it until their disks were full, and
could then not recover.

**Cause.** Copied rows were stored whatever the room.

**Fix.** They wait before the last part of the disk, as outputs do.

**Test.** `test_copied_jobs_wait_for_room_but_a_gap_can_be_closed_without_any` in `tests/disk/test_disk_keeping.py`, and
the tester's script on three real nodes.

**Cost.** None measured.
