# K59: a report counted a job too many, and a `reconfigure` took over 20 s (not reproduced)

**Found by** tests of the fixes of 0.5.0, once each ([leads](../leads.md)). The first came after a restore, and the second beside a damaged deletion's row. Neither cause is known.

**Tried,** once, on real nodes. The plan `last-disk-moves` no longer exists.

- Three nodes ran 25 jobs, of which 20 were only in the archive. One node was backed up, three more jobs ran, and all were killed. After `restore` and `recover`, the report and the list both had 25. After five more jobs the report had 30.
- One job was deleted, and the cluster grew to three nodes. That took 5.8 s. The deletion's row was not damaged, so this is not the original case.
- The old node then reported 30 jobs and the new ones 29. They differ by the deleted job, as in W142, which has its test in `tests/storage/test_reports_agree.py`. We do not know whether that was the first sighting's cause.

**Test.** None of its own.
