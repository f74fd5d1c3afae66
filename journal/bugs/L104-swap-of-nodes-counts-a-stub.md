# L104: a change that adds a node counts a stub as a copy

**Found by** the independent tester of the fixes to storage (a model).

**How it showed.** Only n3 still had the text of an upload that the bucket had damaged. After n3 was swapped for n4, 20 of 20 jobs answered 503.

**Cause.** The fix of [L100](L100-change-of-nodes-counts-a-stub.md) is in the audit, and a change that adds a node has none.

**Open.** Every change that removes a node should wait for the audit of stubs. That changes the rule in `consensus/changes.py`, and needs protocol 5, since a node of 0.6.0 would never report it. It has not been tried.

**Test.** `test_a_stub_is_no_copy_for_a_new_node` in `tests/bucket/test_stub_is_no_remaining_copy.py`.
