# S64: a crash could leave a draft of the log for ever

**Found by** the independent tester of the operator's tools (a model), by reading.

**How it showed.** In a test, `log.new` was still there after a start. It holds the text of jobs.

**Cause.** A vouch copies what it can read of a log there. Only that copy removed it, and a log that reads again needs none.

**Fix.** A node removes it once it has a log to go on with.

**Test.** `test_a_draft_of_the_log_that_a_crash_left_is_removed` in `tests/disk/test_lone_node_disk.py`, which failed without the fix.

**Cost.** None.
