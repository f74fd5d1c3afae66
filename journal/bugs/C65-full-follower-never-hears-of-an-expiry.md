# C65: a follower whose disk had filled never heard of an expiry

**Found by** the independent tester of the core and its promises (a model).

**How it showed.** Under steady load, 133 s after `retention_s` was lowered to 5 s, the follower with the smaller disk
was still full, was not ready, and held expired text.

**Cause.** After one dropped append, an expiry can only come in a checkpoint. C37's fix refuses one that does not fit, and
only an expiry could make the room.

**Fix.** The archive expires by the time in a checkpoint that was refused, if that is of this node's history.

**Test.** `test_a_lower_retention_gives_a_full_follower_its_room_back_under_load` in `tests/disk/test_small_disk.py`, and
the tester's script.

**Cost.** None that was seen. The protocol is as it was.
