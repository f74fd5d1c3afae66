# Forming a cluster only on request

**The problem.** In 0.5.0, nodes that all had empty folders formed a cluster. A boot with every mount missing looks the same
([L11](bugs/L11-every-mount-missing.md)), as does an emptied first node with its first file while its peers are silent ([L6](bugs/L6-emptied-node-founds-a-second-cluster.md)). Both denied
every job. So did new nodes whose file kept no old node, which then let `reconfigure` report success ([its entry](bugs/L59-done-on-an-empty-cluster.md)). The nodes made up for it with
guesses: a node that another cluster called as its member stopped serving, by a count of the callers.

**The decision.** Something outside the folder must say that the cluster is new, as in Kafka and CockroachDB. `keelhaul init` leaves a mark in the first
node's folder. `cluster.id` did this already, but only for those who set it afterwards.

| question | chosen | rejected, and why |
| --- | --- | --- |
| A flag, or a file on the data disk? | A file. `--new-cluster` only writes it. | A flag alone stays in a service file, as etcd's `initial-cluster-state` does, and a StatefulSet cannot drop it after one start. |
| Who founds? | Still the node whose name sorts first. Greetings say who has the mark. | The marked node itself, as in the first patch, which took "first" to mean "sorts first". An operator reads it as "listed first". But files may list nodes in different orders, and two marked nodes would then each found a cluster. |
| How old is a mark? | Both its content and its date must be within a day of now, either way. | Its date alone is renewed by a copy, as into a machine image. The first draft took the older of the two, and a test with a clock set back showed the mark living on. |
| When is it removed? | When the node first connects to a majority, or meets a cluster that it did not found. | On saving the cluster's id: `--new-cluster` could not then resume a formation that only this node knew of. On becoming ready: that is noticed up to 0.1 s late, so a node killed just after could take the flag again. |

A mark beside an identity that has met a cluster permits nothing, so no order of writes matters, and `init` needs no lock against a running node.

**Deleted.** `membership/rivals.py`, with its alert and the dispute that stopped a node. A second cluster now takes an operator's command, and after
`recover` the old machines must not be able to stop the new cluster. `membership/sides.py`, by which a runner chose between two histories of one id: a runner
keeps to one id, and `recover` draws a new one. With them went two tests of disputes, and those of sides.

**Kept.** `inquiry.py` guards against a disk from before nodes were added ([L53](bugs/L53-empty-node-frees-an-old-disk.md)), which no mark or id can show.
The record that a waiting node has met a cluster stays, since the mark may be on another node than the one that was called. So does the founders' half second of listening.

**Tests.** `tests/membership/test_first_start.py`. Its first case replaces the test of missing mounts that was expected to fail on 0.5.0.
