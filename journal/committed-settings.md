# Settings belong to the cluster

## The problem

In 0.5.0 each machine believed its own file. Bugs kept coming from that: a stale file erased jobs (L4), ran steps outside their bounds (W1, J52),
kept slots that it could not use (J1, J30) or failed jobs that the others could run. Each fix added a way to reconcile files: removals that routers
gossiped, a quorum of wishes for the retention, digests of every section. Two faults were left that no reconciling could end:
[a revoked key at a node that was down](bugs/S71-revoked-key-at-a-stale-node.md), and [J52](bugs/J52-step-runs-on-the-model-that-took-its-name.md), since a file does not say which model a name used to mean.

## The design

**Documents.** The first partition's ledger keeps named, opaque documents, so checkpoints, backups and `recover` carry them with no code of their own.
A revision counts only if it is the next. A writer works out the whole next revision from its own copy, and starts again if it lost.
Tokens are thus hashed where they are read, the leader knows no rule, and a late or repeated request changes nothing.
Keys made by an API, tenants' model lists and quotas, adapters and prices are further fields and functions in `settings/`. Money that is committed before it is spent is a further document.

**A lease, and no new message between nodes.** Every heartbeat already tells a replica the time up to which it is current, for reads.
Each process asks its node for that age four times a second, and honours keys for 4.5 s from then. Only ages cross the network, so no clocks are compared.

**A node's file is a source of changes.** The folder records the file as it was last read, and a start or reload commits the difference.

## Options

| question | chosen | not chosen, and why |
| --- | --- | --- |
| How a request knows that its key is current | The lease | A read index for each request adds a round trip to reads of ended jobs, which have none, and two hops on workers that do not keep the first partition. Pushing changes alone cannot tell a machine that is cut off. |
| What is in a record | The whole document | Deltas need the ledger to know the schema, or tombstones. The whole is small: see below. |
| What an entry is | One key, model, workflow, tenant or trial | With single fields, two valid files can merge into a model that neither has, such as `draining` with a server that is gone. |
| A reload whose entry the cluster has changed since | The reload wins | A three-way merge would refuse the edit of anyone who once used `apply` and did not copy the file. |
| The salt | One for the cluster | One for each key costs a hash for each key on every request. A slow hash costs milliseconds for each wrong token. |
| What the folder records | The entries, without secrets | With digests, a release that adds a field would see every entry as changed, and commit a stale file whole. |
| `apply` with a lower retention and no flag | Refuses it all | Leaving it out, as a reload does, would exit 0 with settings that differ from the file. |
| The ids that servers answer with | A second document | In the settings, they would raise `settings_version` with no operator's change. |

## What it costs

CPU on one core, the best of three, with 100 keys and servers at consecutive addresses. Such addresses pack far better than random names would.

| servers | a revision, packed | each process takes it in | the writer checks it | the table of ids, packed | each process takes that in |
| --- | --- | --- | --- | --- | --- |
| 600 | 6 KB | 0.4 ms | 4 ms | 2 KB | 0.2 ms |
| 6,000 | 7 KB | 2 ms | 33 ms | 4 KB | 4 ms |
| 20,000 | 14 KB | 9 ms | 109 ms | 17 KB | 31 ms |

These leave out handing the new servers to the routers, as a reload always had to. A process commits ids at most once in 0.5 ms for each server, so 10 s apart at 20,000.
A request's key takes 1.1 µs to find, where the unsalted hash took 0.7, and the lease is one reading of the clock.

A machine that cannot confirm its settings now refuses every key. So while the first partition has no leader for over 4.5 s, requests for the other partitions get 503 too.
That is the price of the 5 s promise. Clusters without keys keep the same rule, since keys may have been added.

## Wrong guesses

- *A model's id says which model it is.* If `model` is unset the id is the name, and some engines answer to any id. Exchanging two names then looks like exchanging two lists of servers.
  So servers that change hands put an entry in doubt, and it gets a new permanent id. Steps wait, and undoing the change gives the old id back.
- *A process can run by its file until it hears better.* A runner probed a server without the key that the cluster's settings call for. An executor now has no servers until it has the settings.
- *A node's own replica is always the best source.* A follower with a full disk, a removed node that sees its chats out, and a node that is still opening its log all have none that is current.
  A process turns to the other nodes after 1.5 s.
- *It is enough to remember removed tokens.* An independent tester (a model) demoted an operator's key, and then started a node with a file from before that, which its folder had never read.
  The key was an operator's again. Each pair of a token and a tenant that was replaced is now remembered.
- *A 503 is a 503.* A chat rides out most refusals for 5 s, but not one that says that its node is too far behind. The lease's own refusal hid that cause, so a chat at a node with a 7 s lag
  ended 11 s after its job, against the promised 10. The refusal now carries the replica's cause.
- *Only the stored settings hold a URL's query.* It was also the server's name in slots, reports and the table of ids. Servers are now named without it, and the query is added where a request is built.
