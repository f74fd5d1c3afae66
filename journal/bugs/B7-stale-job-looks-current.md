# B7: a job looked current after its node had died

**Found by** a model that tested the dashboard in a browser.

**How it showed.** Nothing on it said otherwise.

**Cause.** A failed refresh left it as it was.

**Fix.** It is marked as not current.

**Test.** `test_a_node_that_hangs_or_dies_is_not_shown_as_live_or_empty` in
`tests/api/test_dashboard_for_support.py`.

**Cost.** None.
