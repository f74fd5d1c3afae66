# B7: the page said "Live" and 0 jobs a minute

**Found by** a model that tested the dashboard in a browser.

**How it showed.** It did so after its node had been frozen, while the cluster took 340.

**Cause.** Nodes that were missing from one poll counted as having done nothing for the whole gap.

**Fix.** After a gap the page takes the nodes' own last minute, and it says when figures are partial.

**Test.** `test_a_node_that_has_lost_sight_of_the_others_is_not_live_and_then_catches_up` in
`tests/api/test_dashboard_for_support.py`.

**Cost.** None.
