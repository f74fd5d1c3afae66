# B10: a disk that hung raised no warning

**Found by** the checker of a record of clients' requests against every promise (a model).

**How it showed.** For 80 s every node showed it as up, and warned of nothing.

**Cause.** Only writes that ended were timed.

**Fix.** A write to the log that has taken 20 s, or to the archive 60 s, is told to the peers as trouble with the disk.

**Test.** `test_a_node_whose_disk_hangs_is_named` in `tests/contract/disk/test_read_errors.py`.

**Cost.** If a majority of disks hang, new jobs get `busy`.
