# Which model an entry stands for

## The problem

Accepted steps hold models by permanent id, but a file has no ids. Release 0.6.0 guessed in four places, each by its own rules: when it gave ids, when it merged a reload, when it
looked for a paid model's old budget, and when a machine looked for its own key. Testers found seven faults there (S73 to S76, S79, J77 and B105).

## What was chosen

`settings/model_identity.py` alone pairs entries with models. A model has three marks: its name, its `model` and its locations, which are its servers and its sources of servers.
Pairing goes in rounds, surest first, and takes a pair only if each side fits nothing else. So no entry serves two models, and the order of a file decides nothing.
A rename or an upgrade keeps the id only if it adds no location. The settings remember each model's earlier marks, so an old file's entry is found by what the model was then.

A new id is a hash of the three marks. If a recovery loses the settings, a model that is as it was when it was added gets the same id again, and no other model gets that id.

| not chosen | why not |
| --- | --- |
| An `id` in the file | Every file of 0.6.0 would need editing, and a copied entry would carry the id to another model. |
| Refusing every change of two marks | The manual calls that a removal, and new weights at a new address are common. `apply` refuses only where a path differs in its folder alone, which is what a relative path does. |
| After a recovery, counting on from the highest id in any job | Every limited step would fail, even if no model had ever changed. It would also miss a vouch for an old disk. |
| Naming a server by a hash of its whole query | A key in the query could then neither differ between machines nor be rotated by a reload. So each parameter has its own hash, and only those that differ between a model's servers must match. |
| Ids in a job's copy of its trial | The job's list of models already maps names to ids, and 0.6.0 reads it. |

## Wrong guesses

- Pairing a file's entry by its `servers_file` before its name ignores an operator who gives one model's path to another by a reload. That is now done only for a name which the cluster does not have.
- The first rule for a move looked only at present models' servers. `tests/settings/test_random_files.py` then had an old file "move" a model onto a removed pool's servers. Those count now too.

## Costs and limits

- An id takes 9 bytes in a job's list of models, where it took 1. A job in a trial now stores that list.
- Release 0.6.0 would drop the hashes of queries, so they are committed only from protocol 5. Until then a machine whose file has another number of servers at that address leaves them alone.
- If the settings are lost, a step whose model was renamed, moved or upgraded since it was added, or got its id from 0.6.0, waits five minutes and fails as `rejected`.
- A trial's job that 0.6.0 accepted has no list of models, so it goes by names, and passes over any that two models are known to have had (S139).
- A machine whose paths differ from the applied ones is paired by name and `model`. If a removed pool's name and `model` are both used again, its old entry stands for the new pool until it is reloaded.
