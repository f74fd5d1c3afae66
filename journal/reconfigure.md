# The command that changes a cluster's nodes

The protocol is in the replication entries. This one is about what surrounds it: the command, nodes
that wait to be added, and nodes whose file and disk disagree.

## Who drives a change

| option | |
| --- | --- |
| The command orders each stage | An interrupted command would leave the cluster in a joint membership, with two majorities to keep up. |
| **The leader of the first partition does, from its log** | The command only asks, again and again, with the same request. Whoever leads next carries on. |

The node that the command was pointed at may be one that is removed, and it then exits. So the command
falls back on the addresses in the new file. Those could belong to another cluster: new nodes that
formed one of their own would answer "done". Every request after the first therefore carries the
cluster's id from the first answer.

## Wrong guesses

Tests on real nodes found both.

- **"A removed node that was not a voter last was never one."** That rule sends a node whose addition was
  called off back to waiting. But a leaving node is no voter in the last stage either, so properly removed
  nodes reset their identity and waited for ever instead of exiting. The rule now also requires the first
  stage.
- **"The founders' addresses are always in the file."** The log has no addresses until the first change.
  A node whose file was cut down to itself could then dial nobody, and never recovered, though its peers
  were up. A node now saves every address that a file has given it.

## Addresses

The file's address for a node wins over the log's, because editing it is how a machine is replaced, and
because two machines may reach a third by different routes. But kept nodes run on with their old file,
and a name may leave and come back elsewhere. A process therefore forgets the file's address for a node
once it has seen that node leave.

## A sole member

A sole member needs no peer to recover, so an old copy of its disk from before it grew would serve at
once. It now listens for half a second first, in which any member would dial it. That is the whole cost
to a cluster of one.
