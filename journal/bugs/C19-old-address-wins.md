# C19: a node that was moved never returned from a restart

**Found by** the independent tester of the operator's tools (a model).

**How it showed.** It had been removed and added again on another machine. After any reload or change of
`servers_file`, the kept nodes dialled its old address.

**Cause.** That a name had left was remembered only in memory, and only until the settings were next replaced.

**Fix.** The identity file keeps the first id of each name. A name that has had another id is dialled both at
the file's address and at the recorded one, and a process at the file's displaces one at the other.

**Test.** `test_a_node_that_returned_elsewhere_is_found_by_nodes_with_the_old_file` in
`tests/contract/membership/test_following_members.py`.

**Cost.** A node with an old file keeps dialling an address where nothing answers.

**Options.** Ignoring the file's address where it equals a former one fails when the node later moves back
there. Trying the two in turn could settle on a replaced machine and then refuse its replacement. `keelhaul
chaos` had relied on a reload to hide the recorded addresses, and now closes them outside a change.
