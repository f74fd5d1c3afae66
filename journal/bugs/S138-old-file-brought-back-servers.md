# S138: an old file brought back servers that a model had left

**Found by** the developer who fixed the settings (a model), as a gap in those fixes.

**How it showed.** `apply` took a rented server from a model. An old file was put back, and the server got prompts again. The tester's random histories also brought such servers back under a new id, and had a second node commit a move that the first had left out.

**Cause.** The settings had no record of removed servers. The guards for moves also lost sight of an entry that got a new id.

**Fix.** From `finalize` on, the settings keep each address that `apply` takes from a model. A reload returns neither those, nor the ones that a model has moved away from altogether. A model that is to keep its servers also keeps its name. See [the design and its limits](../only-apply-loosens.md).

**Tests.** `tests/settings/test_old_file_widens_nothing.py` and `test_former_servers_and_workflows.py`.
