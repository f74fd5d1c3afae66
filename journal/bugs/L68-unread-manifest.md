# L68: a read error at a start overwrote a sound manifest

**Found by** the independent testers of stored state and of the operator's tools (models).

**How it showed.** Every node waited for ever for ended jobs that had in fact expired.

**Cause.** Only the manifest knows the ranges of removed segments. One that failed two reads counted as empty, and the next save replaced it.

**Fix.** The save sets it aside first. Once it reads, it closes those gaps as any other remains do. A single node waits for a read error at its start, and no longer exits. Putting the expired index in the log would have needed a new record, which no cluster has until it is finalized.

**Test.** `tests/contract/disk/test_unread_manifest.py`, `tests/contract/disk/test_manifest_error_stops_the_cluster.py`.
