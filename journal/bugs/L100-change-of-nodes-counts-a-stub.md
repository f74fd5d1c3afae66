# L100: a change of nodes counted a stub as the remaining copy

**Found by** the independent tester of the fixes to storage (a model).

**How it showed.** One node had a shorter `local_s`, and a part was damaged after it had dropped its copies. After a change to that node alone, 20 of 20 jobs answered 503.

**Cause.** The audit took a stub as it is.

**Fix.** If a peer still has text in a stub's range, its uploads must read back before the change goes on.

That missed a swap ([L104](L104-swap-of-nodes-counts-a-stub.md)) and a silent node ([L105](L105-silent-node-has-the-last-text.md)).

**Test.** `tests/bucket/test_stub_is_no_remaining_copy.py`.
