# J103: a provider that needs `vouched_for` cannot serve between an upgrade and `finalize`

**Found by** the developer who tested `vouched_for` beside 0.6.0 (a model).

**How it showed.** A provider gave a new model id with each reply. Its jobs completed on 0.6.0, and failed once the node was upgraded, until `finalize` allowed the setting.

**Cause.** The new checks hold at once, but 0.6.0 cannot read the setting that lifts them.

**Fix.** None yet. To put the checks off until `finalize` would commit wrong answers meanwhile. The setting would have to be stored where 0.6.0 neither reads nor drops it. If the model's servers are drained for the upgrade, no job fails: all 30 completed on three real nodes, 9 of them sent on the way.

No default can pass the expected failure. Its second reply has a new id, from a server that nobody has vouched for, and so does that of a server whose model was swapped. Only a way to vouch before `finalize` would help, and none was built.

**Test.** `tests/routing/test_changing_ids_through_an_upgrade.py` has that upgrade, and an expected failure.

**Cost.** That model's steps wait for as long as the upgrade takes.
