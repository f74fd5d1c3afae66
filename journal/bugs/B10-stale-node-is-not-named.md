# B10: a node with stale models or servers was not named

**Found by** the tester who checked a record of clients' requests against every promise (a model), and the
independent tester of the operator's tools (a model).

**How it showed.** No alert came while `servers_file` kept changing.

**Cause.** The 10 s counted from each process's last change.

**Fix.** Each process reports every version of its last 10 s. Two differ if they share none. The path of
`servers_file` is left out, since a copy in another folder raised a false alarm.

**Test.** `test_a_stale_node_is_named_while_the_servers_keep_changing` in `tests/api/test_alerts.py`.

**Cost.** None.
