# L126: a disk that one partition knew to be old was still trusted by another

**Found by** the independent tester of membership (a model), in the fix for [L124](L124-old-disks-known-to-another-partition.md).

**How it showed.** (a) Of three nodes in reach, one had an old disk and one an unmounted disk. The partition that had not seen the old disk's later writes filled the empty one from it, and lost 7 to 9 of 12 jobs. (b) The worker that had seen the old disks started 10 s late, and 7 of 12 were lost.

**Cause.** Both were L124's concessions to availability. Verdicts counted only while a voter was out of reach, and the wait for them ended after 5 s.

**Fix.** A verdict always counts. The wait has no limit while a voter is away or has an untrusted log. `spec/rollbacks.pml` with `UNMOUNTED` holds in 4,097 states, and `ALL_IN_REACH_TRUST` and `EMPTY_IS_PRESENT` each lose the entry.

**Options.** The tester proposed to count an empty disk as absent and keep the rest. Then two old disks of three, all in reach, would still stop one partition and let the other deny jobs. Saving all partitions' witnessed serials in one file would need no wait, but a write across workers before each acknowledgement.

**Cost.** After most nodes were down, and while a voter is away or empty, a worker that never starts holds up the other partitions until its node is restarted or stopped. With all in reach it delays them by up to 5 s, which it did not before. Two nodes of three that each have one cut log, in different partitions, now wait for `recover`. That is two old disks, and looks just like two snapshots.

[C176](C176-one-hung-worker-stopped-every-node.md) later ended that wait where the others are enough.

**Two tests were replaced,** since each demanded going on in a state that cannot be told from a loss: that of the two cut logs, and that of a worker that never answers while a node is away.

**What remains.** With two old disks, every node in reach and none empty, a worker that is over 5 s late is still missed. Waiting for it would let one hung worker stop the whole cluster after any power loss, and no node holds the lost entries in that case.

**A lead beside it.** `DiskVerdicts` asks every partition in the node's identity, which after a missed growth may be more than the worker has links for. By reading, that was a `KeyError`. The worker now takes the identity's count before it opens a partition. `tests/membership/test_worker_behind_its_identity.py` starts a node with a stale count and late news, and without the fix that node exits with the `KeyError`. The stale count alone was not enough, since the first partition tells its own worker before it asks. No unchanged node has shown it.

**Tests.** In `tests/consensus`: `test_known_old_disks_are_not_trusted.py` and `test_verdicts_on_disks.py`.
