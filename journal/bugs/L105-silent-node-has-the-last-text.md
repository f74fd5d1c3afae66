# L105: a silent node is removed with the last text of a damaged upload

**Found by** the independent tester of the fixes to recovery (a model).

**How it showed.** As in L100, but the node with the text was paused while it was removed. 20 of 20 jobs answered 503.

**Cause.** The audit reads an upload back only if a peer has its text, and a silent one cannot say so.

**Open.** A peer that is in reach and does not answer now counts as having it. For one that is out of reach, only reading the whole bucket would do. That would hold up the replacement of every dead machine, for days with a large bucket, while the cluster is a node short. So it was not built.

**Test.** `tests/bucket/test_stub_still_counts_as_a_copy.py`.
