# B143: a rename in the very start that upgrades a node gives a model a new id (open)

**Found by** the developer who fixed B142 (a model).

**How it showed.** As B142, when the node's previous run was of 0.6.0.

**Cause.** That release recorded nothing of the queries, so a rename looks just like another pool behind the same gateway.

**Fix.** None. Taking it for a rename, as 0.6.0 did, could run a step on a pool that it ruled out. Rename such a model before the upgrade, or after it.

**Tests.** `tests/settings/test_names_through_an_upgrade.py`, as an expected failure.
