# L11: the losses that no rule can prevent

**Found by** a reading of the project's own docs (a model). The design review gave the arguments, which were checked
here.

Each has a test in `tests/consensus/test_limits_of_recovery.py` that is expected to fail. In each, the nodes in reach see
exactly what a harmless fault shows, and the contract says that they must go on after that fault.

| case | why there is no fix | what narrows it |
| --- | --- | --- |
| Two old disks of four | a, b and c commit. a is away, and b and c are put back to a moment after which d heard nothing. That is a power loss of b, c and d at that moment. `TWO_OLD` in `spec/restarts.pml` gives the trace. | Any node in reach that saw either disk later makes it untrusted. One old disk beside an empty one is now safe. |
| Two empty disks of three | Those two may have held the only copies. | The nodes wait, so it takes a vouch. That now begins an epoch, so a disk that turns up later is never overwritten. |
| An old and an empty disk of three | The same, and the old one looks like a restart. One empty disk must recover unaided. | It is caught if the third node saw the old disk later, which it does within a heartbeat unless it is cut off. |
| A snapshot resumed with its memory | It is a pause, as far as the process and a peer that missed the interval can tell. | It recovers again at the first heartbeat from a peer that saw it later, before it reads anything else there. |

**Options.** Committing to every node would cover the first three, and stop at any one failure. Waiting for every node
after a start would cover the first, and break the promise that a majority of an even cluster recovers. A jump of the
wall clock hints at a resumed snapshot, but is neither sure to come nor rare, and recovering at each would stop a bare
majority. Missing mounts have [their own entry](L11-every-mount-missing.md).

**A second opinion.** An independent tester (a model) checked each row, and L53's, against the code. The argument holds, but it assumes that all evidence lies with one partition's voters. So the manual's "no protocol can tell" was too strong. Only the first row of this evidence is used:

| evidence | how it was shown |
| --- | --- |
| Another partition saw the same disks later | On real nodes: [L124](L124-old-disks-known-to-another-partition.md). |
| The bucket has a claim of the cluster's own, for an entry that no log has | On real nodes. They denied jobs, and the alert blamed another cluster. A clone looks alike, and claims are renewed only each minute. |
| A runner that stayed up had acknowledged the lost jobs | In the same runs. It could give its highest commit when it attaches, which no harmless run puts past the logs. |
| A feed's cursor lies past the lineage | In the same runs. No alert is raised. |
| A node with the entries takes over 1 s to connect | By reading. That is how long a recovery listens. |
| A mark in the machine's memory, or a hypervisor's generation id | Only argued. |

No rule can help if every disk in reach is old or missed the entries, the machines have rebooted, and no runner, bucket or client in reach knows more.

**Why the rest is unused.** This holds for L53 too. Only the mark was modelled, and none was built.

- A bucket's claim looks the same if a clone wrote it, so obeying it would let a rehearsal stop the live cluster.
- A cursor comes from a client, who could then stop a cluster with a made-up one.
- A runner's highest commit is sound evidence, and is the next to try. It needs a new field, and a recovery that listens for runners before it ends.
- Listening for longer slows each restart with a node away, and only moves the limit.
- A mark in memory cannot [prove a disk current](C13-bare-majority-waits.md). It could prove one old, but only if the machine did not reboot for the rollback.
