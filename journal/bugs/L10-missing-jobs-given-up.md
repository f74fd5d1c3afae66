# L10: a vouched node gave up its missing jobs after 20 s

**Found by** a reading of the project's own docs (a model).

**How it showed.** Jobs that only an absent node held gave 404 for good, even after that node returned, and deletions
among them were forgotten.

**Cause.** Recovery could not end with a gap that nobody in reach could fill, so it closed the gap with an empty page.

**Fix.** Once there has been a vouch, a node comes up with such a gap and goes on asking. Heartbeats carry each
archive's ranges, so any part of a gap is copied from any holder, and a new node leaves out what nobody has. What may
be in the gap gets 503. It closes when it is filled, when its jobs would have expired, or by `--abandon-missing-jobs`
on any one node, from which the others copy. That switch ends the 503s, and is off because it loses the jobs. It
covers only the gaps that the node has at that start.

**Test.** The tests of missing jobs in `tests/consensus/test_restored_clusters.py`, and those that use
`vouched_with_a_gap` in `test_backfilling.py`.

**Cost.** Keyed submits, lists, the feed and reports get 503 until one of those three happens.

**Options.** Coming up with a gap whenever no holder is in reach is simpler, but lets disks be replaced one after
another while the last copy is away. So without a vouch a node still waits.

**What went wrong on the way.** Skipping a peer's gap regardless of a vouch made a fourth node backfill where it
should have copied first. Tying it to a fork instead deadlocked, since the fork needs an election and that needs the
second node. The epoch of the term is the sign. A node also waited for rows that a peer was "about to archive" though
no log had them (`restores`, five nodes).
