# C32: a start on a full disk took the archive for damaged

**Found by** the independent tester of 0.5.0's fixes to storage (a model).

**How it showed.** A lone node exited and advised `--vouch`. One of a cluster would have set its archive aside.

**Cause.** SQLite could not grow its `-shm` file, and every error of that kind was turned into EIO.

**Fix.** That one means a full disk. A file that cannot be opened, or is busy or read-only, is no longer EIO.

**Test.** `test_a_node_on_a_disk_that_another_program_has_filled_waits` in `tests/disk/test_small_disk.py`.

**Cost.** None measured.
