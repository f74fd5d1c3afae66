# B7: the next key saw the last one's job and filters

**Found by** a model that tested the dashboard in a browser.

**How it showed.** After "Forget key" they stayed, with a tenant filter that a tenant cannot clear.

**Cause.** They live in the page's address, which a reload keeps.

**Fix.** Forgetting a key clears the address, and a tenant's page drops that filter.

**Test.** `test_the_next_key_sees_nothing_of_the_last_ones_and_is_held_by_no_filter` in
`tests/api/test_dashboard_for_support.py`.

**Cost.** None.
