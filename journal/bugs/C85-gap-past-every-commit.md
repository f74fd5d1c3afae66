# C85: a gap past every known commit kept a cluster waiting

**Symptom.** `python -m simulation replay 3 274 --workload graphs` never ended. A node of three had lost its archive and then its log, and a second had crashed. The first kept a gap for an entry that the
others held but did not know to be committed. So no peer could offer its row, the first could not come up, and the second could not recover without it.

**Fix.** The gap itself shows that the entry was committed. Once a recovering node has copied the best log of enough reporters, that log holds all that was committed before its start, so it commits through its gaps.
Its peers learn that, archive the rows, and it copies them. `spec/replication.pml` checks the premise with `ARCHIVES=1` (158,035 states), and shows that it is false for pages that were copied after the start.

**A wrong guess.** We first meant `CatchUp.lacks_copies` to pass over gaps beyond the commit index. But a node never archives its own rows below its archive's end. It would come up as a holder of the entry,
and then trim it away with no copy made, which is the step that `spec/copies.pml` forbids.
