# L46: a vouch on a full disk could cut an unread log short

**Found by** the independent tester of the operator's tools and stored state (a model).

**How it showed.** It was only read. In a test, a failed write ended the copy as a bad sector would, and the rest was
given up.

**Cause.** One handler covered the reads and the writes.

**Fix.** Only a failed read ends the copy. It is made beside the log and synced before it takes its place.

**Test.** `test_a_full_disk_does_not_cut_an_unread_log_short` in `tests/disk/test_lone_node_disk.py`, which failed
before.

**Cost.** Such a start waits for room.
