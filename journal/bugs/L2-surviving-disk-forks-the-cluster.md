# L2: a disk from before a restore forked or overwrote the live cluster

**Found by** the first independent review of the operator's tools (a model).

**How it showed.** A third machine booted on its own disk after two were restored. All 10 newly acknowledged jobs
vanished on every node, with no warning.

**Cause.** Logs were compared by position alone, which means something only within one history.

**Fix.** A recovery that used a vouch asks for a new epoch, and the next candidate draws it at random. Each log keeps
its forks. Two nodes ignore each other if either has committed or archived past a fork of the other
(`consensus/epochs.py`, `histories.py`). Pages that are still being stored count as archived.

**Test.** The tests of a disk from before a restore and of a wrong vouch in
`tests/consensus/test_restored_clusters.py`; the `restores` schedules. `spec/epochs.pml` holds with two restores
(49,666,696 states) and with a duplicate machine (1,491,156).

**Cost.** A vouch costs one more election. A disk from the abandoned history must be emptied by hand. So must a winner
that dies between its skip and its first commit, if the others then elect without it.

**Options.** Each of these gives a counterexample in the model: the higher epoch wins, epochs count up, the vouched
node draws, archives are not compared, reporters are judged only once, and only a node's own vouch counts.

**What went wrong on the way.** The simulator found two more once it had restores. A node on an old backup passed on
an incarnation from the abandoned history, so a vouched node recovered again without its vouch and the bare majority
stopped; the vouch now lasts for the process. And an empty node copied the abandoned log whenever that had the higher
epoch; it now keeps to the forks under which it joined. The simulator had missed L20 because its restores gave up no
change of nodes. A quarter now do.

**What remains.** A node that knows of no commit past the fork can follow a wrong vouch.
