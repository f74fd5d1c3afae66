# S138: an old file brought back servers that a model had left

**Found by** the developer who fixed the settings (a model), as a gap in those fixes.

**How it showed.** `apply` took a rented server from a model. An old file was put back, and the server got prompts again. The tester's random histories also brought such servers back under a new id, and had a second node commit a move that the first had left out.

**Cause.** The settings had no record of removed servers. The guards for moves also lost sight of an entry that got a new id.

**Fix.** The settings keep each server that `apply` takes from a model. A reload returns neither those, nor the ones that a model has moved away from altogether. A model that is to keep its servers also keeps its name. See [the design and its limits](../only-apply-loosens.md).

The first fix kept nothing before `finalize`, since 0.6.0 refuses unknown fields. Until then the servers now stand among `former_amounts`, under names that 0.6.0 keeps and ignores. It also knew servers only by address. One of several at an address is now known by the fingerprints of the parameters that told it apart.

A move that 0.6.0 itself applied left no trace in any log or folder. A file from before it is then the same as a new edit, and is taken.

**Tests.** `tests/settings/test_old_file_widens_nothing.py`, `test_former_servers_and_workflows.py`, and `test_a_move_is_remembered_through_a_change_that_0_6_0_commits`.
