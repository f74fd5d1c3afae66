# C150: 400 KB of accents stopped a cluster that had a paid model

**Found by** the independent tester of clients and connectors (a model).

**How it showed.** A job with 200,000 combining marks out of order froze two nodes of three, and froze them again after a restart.

**Cause.** A request's worst case ran NFKC on the whole body, and that sorts marks in quadratic time. Long runs of U+FDFA were slow too.

**Fix.** A table gives the bytes that NFKC adds to each character, and those are summed. NFKD was not used: it would have set aside up to three times the money for Korean. Normalising in slices would have left U+FDFA slow.

**Test.** `tests/contract/money/test_combining_marks_freeze_nodes.py`.

**Cost.** Characters that shrink no longer offset those that grow, so a worst case can be slightly higher.
