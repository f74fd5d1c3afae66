# C8: one bad sector in a small file stopped every start

**Found by** the first independent review of durability (a model).

**How it showed.** Each start exited with "Input/output error" and no file name, even for `learned`.

**Cause.** EIO was not handled.

**Fix.** `learned` is skipped, and an archive is set aside. A log is renamed to `log.unread` and the node starts on an
empty one. Until the node has been up on that, the old one is put back as soon as it reads, at a start or on a timer.
With `--vouch` it is kept as far as it reads. Errors name their file.

**Test.** `test_a_node_starts_despite_one_bad_sector`, `test_logs_that_could_not_be_read_are_put_back` and the test of a
vouched lone node in `tests/contract/disk/test_read_errors.py`.

**Cost.** None.

**Options.** Taking EIO for a wrong checksum would cut every node's log after one shared, passing error.
