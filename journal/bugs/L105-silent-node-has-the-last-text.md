# L105: a silent node is removed with the last text of a damaged upload

**Found by** the independent tester of the fixes to recovery (a model).

**How it showed.** As in L100, but the node with the text was paused while it was removed. 20 of 20 jobs answered 503.

**Cause.** The audit reads an upload back only if a peer has its text, and a silent one cannot say so.

**Fix.** The burden of proof is reversed. Every stub's uploads must read back, unless all members are [known to have dropped that text](../auditing-stubs.md).

**Tests.** `tests/bucket/test_stub_still_counts_as_a_copy.py`, `tests/bucket/test_audit.py`, and "a silent node has no text" in `spec/cases.py`.
