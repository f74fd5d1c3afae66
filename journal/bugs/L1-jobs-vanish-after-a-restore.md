# L1: jobs accepted after a restore or a vouch vanished

**Found by** the first independent review of storage (a model).

**How it showed.** 20 of 20 jobs completed, and gave 404 ten seconds later. A deleted job came back.

**Cause.** A backup, or a damaged log, leaves an archive that is ahead of its log. New entries reused indexes that
counted as archived, so their rows were never stored.

**Fix.** The winner of an election compares its log with its peers' archives. If one reaches further, it copies those
rows, looks its live jobs up in them, and begins a new epoch with a checkpoint just past them
(`consensus/skipping.py`). Backups of earlier formats record no term for their rows, so positions are compared in term
and in index, each by itself. If the lead is found with no vouch, the winner asks for an epoch first.

**Test.** The first two in `tests/consensus/test_restored_clusters.py`, one with backups made by 0.4.0;
`test_histories.py`; the simulator's `restores` schedules, which catch the planted lack of a skip at seed 0;
`spec/epochs.pml`.

**Cost.** One look-up of the live jobs after a restore. Heartbeats grew by 61 bytes, with all of this release's new
fields. In the simulator the protocol took 0.84, 1.08 and 1.09 s of CPU against 0.70, 0.82 and 0.84 s on three nodes,
and 4.4, 4.8 and 4.9 s against 2.9, 3.6 and 3.5 s on twelve (30 s at 100 requests a second, run alternately on busy
cores).

**Options.** Cutting the archive back to the log loses ended jobs, and revives deleted ones. Making backups consistent
does nothing for those that users hold. The design's trial dropped every ending in the log's tail; those past the
archive are now kept, since a skip can also be for a lost membership alone.

**What went wrong on the way.** With terms compared first, an archive of format 2 whose log is gone has term 0, and
passed for one within any fork.
The simulator also ended a job twice, in 1 of 1,500 restores: the winner had looked it up while its row was in a gap that a
peer could fill. It now waits for those rows.

**What remains.** A backup of an earlier format that overlapped a change of leader may hold a tail that was never
committed, beside rows of an unknown term. If its log is the longer, nothing shows that.
