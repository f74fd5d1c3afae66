# Keeping two clusters from erasing in one place

## The problem

A clone has the live cluster's id and keys, and an adopting rehearsal has its uploads. Either could erase live jobs ([L80](bugs/L80-copy-destroys-live-jobs.md)). The bucket is all that they share.

## Options

Only the last was built.

| option | verdict |
| --- | --- |
| Ask the old nodes' ports | A copy is often on another network, and a clone does not know that it is one. |
| One owner, taken by a conditional write | The newcomer wins, and that is the copy. |
| A lease that runs out | The copy takes over whenever the live cluster is down for a while. |
| Bind the bucket to one address | Leaders change, and machines are replaced. |
| **Each leader claims an entry of its log, and nobody destroys beside a claim from outside its own history** | Terms are drawn at random, so the lineage already tells a successor from a rival. It needs no new record. |

A clone may have every entry that has been claimed. So a new leader waits 10 s, and a leader that sees a rival commits an empty entry and claims that. A deposed leader cannot commit, so it causes no false alarm.
That wait was at first the only guard against a fresh clone, and a tester broke it with one request that the bucket never answered. So a slow list is now repeated after 3 s.
A claim also names its cluster's hosts, and one that shares none with the reader is a rival's. Hosts are compared, and not ports, since nodes' files may reach a peer by different ports.
The hosts of removed nodes count for the reader, or a cluster that moved during an outage of the bucket would be its own rival, as a tester showed.
So do the hosts of the API addresses in its file, since files may also reach a peer at different hosts (S141).
Claims do not run out. `adopt-bucket` removes those of rivals, and fails if one is back within 10 s.

## Costs and limits

Each leader makes one list request every 2 s for each of its cluster's ids, and renews its claim once a minute if its log has grown. Erasures wait 10 s after a change of leader.

Silence cannot be told from death. A rehearsal can adopt while the live cluster is down or cut off from the bucket, and a clone can erase then if it has the same host names and the last claimed entry. Both stop once the live cluster is back.
A cluster on 0.6.0 makes no claims.

`spec/claims.pml` has these rules. Writing it showed [L116](bugs/L116-late-list-ends-a-clones-wait.md), and its two "limit" cases are [L115](bugs/L115-copy-erases-while-the-live-cluster-is-down.md).

## Other leads about the bucket

| lead | outcome |
| --- | --- |
| `--give-up` takes one 404 for a loss | Fixed with [L82](bugs/L82-unreadable-object-is-never-mended.md). |
| A stub names an upload that reaches past the archive | [L101](bugs/L101-recover-reuses-an-uploads-indexes.md). |
| A crash on a full disk leaves a stub as a stray | [L102](bugs/L102-stub-is-a-stray-after-a-full-disk.md). |
| `reconfigure` removes the only node that has a lost upload's text | First left, as beyond the bucket's promise. A tester then showed it with unequal `local_s`: [L100](bugs/L100-change-of-nodes-counts-a-stub.md). |
| A backlog never uploads over a slow link; a large job or a hung request times out | Read, and left. The jobs stay where they are, so none is lost. |
