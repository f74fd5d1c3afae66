# W14: added nodes never heard the first one

**Found by** a checker of a record of clients' requests against every promise (a model).

**How it showed.** After one node grew to three, the new nodes listed it as missing in `/v1/pool` until it
restarted, and denied having a majority when another died.

**Cause.** A worker's executor learned the members only from the nodes that it dialled, and a lone node's
dialled nobody.

**Fix.** A partition tells its own process's uplink of the members too.

**Test.** `test_added_nodes_count_the_first_node` in `tests/contract/membership/test_following_members.py`.

**Cost.** None.
