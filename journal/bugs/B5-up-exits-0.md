# B5: `up` exited 0 after a node had died

**Found by** a reading of the project's own journal, docs and notes (a model).

**How it showed.** It reported the death, and exited 0 at Ctrl-C.

**Cause.** It ignored the nodes' exit codes.

**Fix.** It exits 1 and names the nodes that ended with an error.

**Test.** `test_up_exits_0_only_if_no_node_failed` in `tests/contract/cli/test_up_command.py`.

**Cost.** None.
