# B144: undoing a move by a reload stopped a model that has a key

**Found by** a tester of the settings' fixes (a model).

**How it showed.** One reload moved a model, and a second moved it back. Every job then timed out.

**Cause.** The fix of S138 kept the new servers, for which no machine's file had a key any more.

**Fix.** A model that needs a key or a query is kept only from the servers that `apply` is recorded to have removed. Lending the key was not chosen, since it would reach servers that it was not listed with. Dropping the rule for all models would have given up protection that stops nothing.

That left two costs: moves before `finalize` (S138), and [J113](J113-old-file-stops-a-moved-model.md).

**Tests.** `tests/settings/test_old_file_and_pools.py` and `test_former_servers_and_workflows.py`.
