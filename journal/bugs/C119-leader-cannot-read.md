# C119: a leader that could not read its disk kept the lead

**Found by** the independent tester of stored state (a model).

**How it showed.** Deletions, feedback and repeated submits failed at every node.

**Cause.** Only writes counted as trouble. And a read failed if its repair could not be read back, though the peer's copy was at hand.

**Fix.** A look-up that takes 8 s is trouble, which moves the lead. A client's read uses the peer's copy. See [L90](L90-shrink-to-an-unreadable-disk.md) for what the first try broke.

**Test.** `tests/contract/disk/test_leader_cannot_read.py`.
