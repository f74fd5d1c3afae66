# C61: an intact disk from before a backup copied a stray machine

**Found by** the developer who fixed C25 (a model), by reading. The simulator shows it every time.

**How it showed.** After a restore of five nodes, one that had been away since before the backup heard only a machine that the restore left out.
It copied that log, was then apart from the cluster, and had to be emptied. No job was lost.

**Cause.** Only lost disks waited for enough peers of one history. An intact one copied the best log after a second, or as soon as it had enough
reports, even if they came from both histories.

**Fix.** Until the peers of one history are enough, it copies only if the reports would end its recovery anyway, and waits while those peers differ.

**Test.** The `intact` cases of `test_a_lost_or_older_disk_takes_nothing_from_a_stray`, and `test_an_intact_disk_does_not_add_a_stray_to_too_few_live_nodes`,
in `tests/consensus/test_stray_machines.py`. They failed without the fix. `spec/strays.pml` fails with `INTACT_COPIES_AT_ONCE` or `REPORTERS_MAY_DIFFER`.

**Cost.** A node that waits for more peers no longer copies ahead.

**What remains.** It still takes the stray's term, since a node that witnesses attest must take any. If that is of a later epoch, the cluster holds one election.

**What went wrong on the way.** The first fix and the first model both missed the mixed reports, which a third seed showed. We also guessed that the
forks in a stray's greeting would keep the node apart. They do not, as the cluster's next epoch is later, so that change was dropped.
