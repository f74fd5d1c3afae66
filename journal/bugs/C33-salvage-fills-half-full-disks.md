# C33: a passing read error filled disks that were over half full

**Found by** the independent tester of 0.5.0's fixes to storage (a model).

**How it showed.** Three nodes set their archives aside, copied them back until no room was left, and answered 503 for
good. This came with the fix of L5.

**Cause.** An archive that was set aside was only ever copied.

**Fix.** If it opens whole again and there is no room to copy it, it changes places with the new one, whose few rows are
then copied.

**Test.** `test_a_sound_archive_is_put_back_if_there_is_no_room_to_copy_it` in `tests/disk/test_salvage.py`, and the
tester's script on three real nodes.

**Cost.** The partition is opened afresh.

**What remains.** If most nodes' archives stay damaged, each needs room for a second copy.
