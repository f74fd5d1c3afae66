# K59: a report counted a job too many, and a `reconfigure` took over 20 s (not reproduced)

**Found by** tests of the fixes of 0.5.0, once each ([leads](../leads.md)). The first came after a restore, and the second beside a damaged deletion's row. Neither cause is known.

**Tried,** once, on real nodes. The plan `last-disk-moves` no longer exists.

- Three nodes ran 25 jobs, of which 20 were only in the archive. One node was backed up, three more jobs ran, and all were killed. After `restore` and `recover`, the report and the list both had 25. After five more jobs the report had 30.
- One job was deleted, and the cluster grew to three nodes. That took 5.8 s. The deletion's row was not damaged, so this is not the original case.
- The old node then reported 30 jobs and the new ones 29. They differ by the deleted job, as in W142, which has its test in `tests/contract/storage/test_reports_agree.py`. We do not know whether that was the first sighting's cause.

**Tried again,** closer to the sightings.

- One node of three was backed up with 20 jobs only in the archive, 5 just ended and 20 more just submitted, which took up to 8 s each. Restored into its cluster, it and both peers had 48 in the report and in the list. Restored and recovered alone, it had 45 in both. Each ran twice.
- A node had one bit flipped in a deletion's row, and then grew to three nodes. Every job read as it should.

| `reconfigure`, s | the row's segment is open | it is sealed |
| --- | --- | --- |
| damaged, on two cores with several other clusters | 19.2 | 16.7 |
| damaged, on one core with one other | 8.7 | 8.2 |
| not damaged, likewise | 10.4 | 9.9 |

So the damage costs no time, and a crowded machine alone comes near 20 s.

**Test.** None of its own.
