# B13: the same file in another folder raised a page

**Found by** the independent tester of the operator's tools (a model).

**How it showed.** A runner was started on copies of the file and its `servers_file` in another folder. `status`
paged that their models differed, and no reload ended that.

**Cause.** The path is made absolute, and was hashed with the model.

**Fix.** The path is left out of the hash, and the servers that it lists are compared. It was made together with
B10's fix.

**Test.** `test_a_stale_node_is_named_while_the_servers_keep_changing` in `tests/api/test_alerts.py`, where one
sound node has another path.

**Cost.** None.
