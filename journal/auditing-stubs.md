# Which uploads to read back before a node is removed

## The problem

A node that leaves may have the last text of an upload that the bucket has damaged. The audit asked the peers, and took silence for a no ([L105](bugs/L105-silent-node-has-the-last-text.md)).

## Options

The first three are cases of `spec/audit.pml`, or follow from it. Only the last was built.

| option | verdict |
| --- | --- |
| Ask only the peers in reach | The old rule. Spin finds L105. |
| Go by the silent node's last word | Our first idea. Spin refutes it: the node gets a new disk, copies the text from a peer, and that peer then drops its own. |
| Read the whole bucket if a node is silent | Safe, but replacing any dead machine would take as long as that. |
| **Keep the index through which all members had dropped their text at one time** | No peer has that text to give, so the fact stays true. It holds in all 703 states of a removal, and 2,795 of a swap. |

Each node asks its peers every 5 s. The index is only in memory, and peers pass it on, so it outlasts a rolling restart and reaches a new node. Committing it would have needed a record and a field in checkpoints, only to save time after a restart of all nodes beside a dead one.
A node that is restored from a backup has text again, and its answer lowers the index. If it never answers, the backup still has that text.

The new wait could have lasted for ever: `mend-bucket --give-up` wanted an answer from every voter, and the dead one could not be removed until the upload was given up. It now does without the nodes that a change is removing.

## Costs

Removing a dead node reads the uploads since `local_s` before its death, and waits while the bucket is down. Before `finalize` no peer can be asked, so a change that only removes nodes reads every upload. Neither was timed on a large bucket.
