# B19: a reload did not correct the nodes of a cluster that had yet to form

**Found by** a second independent tester of the operator's tools (a model).

**How it showed.** The nodes went on waiting for a misspelt name.

**Cause.** The names were copied at the start.

**Fix.** A waiting node takes the file's nodes at a reload, as it would at a restart.

**Test.** `test_a_reload_corrects_the_nodes_of_a_cluster_that_has_not_formed` in
`tests/membership/test_joining_again.py`.

**Cost.** None.
