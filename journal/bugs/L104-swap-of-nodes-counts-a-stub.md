# L104: a change that adds a node counted a stub as a copy

**Found by** the independent tester of the fixes to storage (a model).

**How it showed.** Only n3 still had the text of an upload that the bucket had damaged. After n3 was swapped for n4, 20 of 20 jobs answered 503.

**Cause.** The fix of [L100](L100-change-of-nodes-counts-a-stub.md) is in the audit, and a change that adds a node has none.

**Fix.** A change that adds and removes now waits until one remaining node has checked its stubs. At first the new node's audit counted too, and the test failed in two runs of six: that node had copied the text, and so had no stub to check. It now counts only if no old node that stays is whole. The rule only delays a stage. It holds from protocol 5 on, since a node of 0.6.0 would never report it.

**Test.** `test_a_stub_is_no_copy_for_a_new_node` in `tests/bucket/test_stub_is_no_remaining_copy.py`.
