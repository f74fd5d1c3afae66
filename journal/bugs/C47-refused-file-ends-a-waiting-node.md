# C47: a file that a waiting node had refused ended it as it joined

**Found by** the tester of the operator's tools (a model), by reading.

**How it showed.** A node with two workers waited to be added, and refused a reload of a broken file. It exited as it joined, and the
change was called off. A runner that waits for its cluster starts its workers in the same way.

**Cause.** The other workers start only once there is a cluster, and each read the file for itself.

**Fix.** They inherit the first worker's settings, and then take or refuse the file as at a reload.

**Test.** `test_a_file_that_was_refused_while_they_waited_ends_no_node_or_runner` in `tests/membership/test_joining_again.py`, which failed without the fix.

**Cost.** None. Certificates are still read by each worker, so one that is broken at that moment ends the node, with an error that names it.

**What went wrong on the way.** They were first passed through `os.memfd_create`. A tester of the fixes (a model) found that conda-forge's Python 3.11
lacks it, so no node with two workers could start. They now go through a pipe.
