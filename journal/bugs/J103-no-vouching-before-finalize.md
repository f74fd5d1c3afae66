# J103: a provider that needs `vouched_for` cannot serve between an upgrade and `finalize`

**Found by** the developer who tested `vouched_for` beside 0.6.0 (a model).

**How it showed.** A provider gave a new model id with each reply. Its jobs completed on 0.6.0, and failed once the node was upgraded, until `finalize` allowed the setting.

**Cause.** The new checks hold at once, but 0.6.0 cannot read the setting that lifts them.

**Fix.** The setting no longer waits for `finalize`. Until then it is stored among `former_amounts`, under the model's id, where 0.6.0 keeps it and ignores it. Only `pack` and `unpack_settings` know that. A node that starts on the new release with the setting in its file commits it at once.

To put the checks off until `finalize` was ruled out, since it would commit wrong answers meanwhile. Draining the model for the whole upgrade worked, but made its steps wait.

**Test.** `tests/routing/test_changing_ids_through_an_upgrade.py` upgrades three nodes under load, has 0.6.0 commit a change on top, and finalizes.
Its earlier expected failure never set `vouched_for`. It asked that a new id be taken from a server that nobody had vouched for, as that of a swapped model would be. The test now sets it.

**Cost.** An `apply` through a node of 0.6.0 does not remove the setting.
