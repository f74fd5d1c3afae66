# C23: a change whose new node could not reach one member never ended

**Found by** the tester of the operator's tools (a model).

**How it showed.** `reconfigure` waited for the node "to copy the jobs" without end, and no node could be backed up.

**Cause.** A change was called off only if the leader itself missed the new node.

**Fix.** A recovering learner that reaches too few voters counts as absent, and the command names whom it misses. So
does the lack of any node with a whole archive.

**Test.** `test_a_change_is_called_off_if_its_new_node_reaches_too_few_to_recover` in
`tests/consensus/test_changing_membership.py`.

**Cost.** None.
