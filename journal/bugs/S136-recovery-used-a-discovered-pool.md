# S136: a recovery used a discovered pool that the file lacked

**Found by** the independent tester of the fixes to settings (a model).

**How it showed.** 8 of 8 prompts went to a pool that had been removed since the backup.

**Cause.** The fix of S117 drained only listed servers, and a machine with no `servers_file` of its own fell back on the committed one.

**Fix.** Until `apply`, a machine discovers a model's servers only from a source that its own file gives that model.

**Tests.** `test_a_recovery_uses_no_discovered_pool_that_the_file_lacks` and `test_a_recovery_uses_only_the_sources_that_the_machines_file_has`.
