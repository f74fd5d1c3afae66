# Only `apply` loosens a limit

## The problem

A reload commits the difference between two versions of a node's file. An older file that is put back looks like an edit. B88 and B93 each added a guard for one field, and testers then
found six more ways round those guards (S81 to S86).

## What was chosen

A reload has two stages. `settings/merging.py` makes the file's edits in the cluster's entries, and judges nothing. `within_limits` in `settings/limits.py` compares the result with the settings in force,
and never sees what was edited. A start is a reload, and a recovery passes the same function. Tenants' lists are compared by the models' ids, so a name that changes hands widens nothing.

| not chosen | why not |
| --- | --- |
| Remembering former values, and refusing only those | That was the guard for budgets. It needs the right id for each value (S86), and lets through an old file that the cluster never saw. |
| Refusing the whole file | The removal of a leaked key would wait for an unrelated edit. |
| Letting no reload commit anything | The Helm chart changes settings only by reloads. |
| A version number in the file | People would have to raise it by hand. |

## Costs and limits

- A cluster that is run with `--watch-config` needs one `keelhaul apply` to raise a budget or a quota, to widen a tenant's list, or to undo a model's removal.
- An edit that changes a tenant's list from one model to another takes the first away, and does not give the second. Keeping the first would send text where the file forbids it.
- If all of a tenant's models would go in such an edit, its accepted jobs would fail. That edit of the models waits for `apply` as a whole.
- A server that `apply` took from a model, or that a model moved away from altogether, needs `apply` to return. Refusing every former server was not chosen, since a pool that is scaled by reloads could then never grow back. A model with a key is [an exception](bugs/B144-undone-move-stops-a-model.md).
- Servers are remembered by address, because a query may hold a key that differs between machines. Several at one address are told apart by fingerprints. One that 0.6.0 removed is not remembered.
- An old file still brings back its removed workflows, and its trials of models that are not `listed_only`. Those are things that a reload may add, and the settings keep no record of removed ones.
- `former_amounts` is written until `finalize`, since 0.6.0 needs it after a rollback.

## Wrong guesses

The first version took limits to belong to models alone, but servers can change models (S112). It committed the harmless-looking half of an edit even where that half alone caused an outage (B140).
It also stopped writing `former_amounts` at once (S111).
