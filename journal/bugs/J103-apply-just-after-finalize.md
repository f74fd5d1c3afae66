# J103, continued: an `apply` just after `finalize` loses its servers' fingerprints

**Found by** a run of the tests on crowded cores.

**How it showed.** An `apply` kept one of three servers that differ by query. The next job stayed `accepted`.

**Cause.** A node looks once a second whether the upgrade is finalized, and then marks the settings. The log showed the `apply` 0.1 s before that mark. It was stored with no fingerprints, so the node could not find the server in its own file.

**Fix.** At a node that knows of the `finalize`, `apply` commits the mark first. A process that does not follow a node's file, such as a runner, does not.

**Test.** `test_0_6_0_runs_by_what_was_committed_even_with_new_fields` in `tests/settings/test_beside_0_6_0.py`, which meets the race only at times.
