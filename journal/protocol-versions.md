# A range of protocol versions, and a committed one

**The problem.** Each change of the peer protocol stopped the whole cluster, since a link accepted exactly one version. A mix would have been worse than a
stop: 0.5.0 silently drops fields that it does not know, so an old follower would store a new record without them.

**The design**, after etcd's cluster version. The first frame names only the handshake. The sealed greeting carries the oldest and newest version that its
sender speaks. The log holds the version in force, and a leader writes nothing newer. `keelhaul finalize` raises it once every member and connected runner is seen to speak more.

`spec/versions.pml` shows when a node must shut the old release out: as soon as the upgrade is in its log, and on open links too. A gate at the commit fails, and so
does one only at the greeting, because a node can go back just after the leader has seen it upgraded.

**Where the version lives.** The plan was an `Upgraded` record, which each partition would commit. It became a field of the membership, and an upgrade is one
more `Reconfigured` entry:

| needed | a record of its own | a field of the membership |
| --- | --- | --- |
| Known before its commit, and forgotten if overwritten | A second scan of every appended entry | `MembershipLog` does that |
| Reaches every partition, also if the command dies | A new driver | The coordinator and `Changes` do that |
| In checkpoints, and known to a node on an empty disk | New fields | Already there |
| The old release refuses the folder before reading a log | A new write to the identity file | The membership is saved there |
| Never overlaps a change of nodes | A new rule | One entry at a time |

The record was not built. The field costs one of a cluster's 16,384 membership versions for each upgrade.

**What is tested.** This release speaks only version 4, so no record is gated yet. `tests/membership/test_finalizing.py` plays the next release by raising
`NEWEST` in some processes: nodes roll forward and back, a lagging node or runner blocks finalization, and afterwards the old release is refused, on its own
folder and on an empty one. A cluster from 0.5.0 has version 3 until it is finalized, which changes nothing else for it.
